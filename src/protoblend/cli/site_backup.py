"""`protoblend site backup` and `protoblend site restore`."""

from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.output import format_count, print_line
from protoblend.cli.site_state import StateOption, require_directory_owner

FileArgument = Annotated[Path, typer.Argument(metavar="FILE", help="The site's backup.")]


def back_up_site(file: FileArgument, state_directory: StateOption) -> None:
    """Save a site's labels and encoder in a file, whether or not the agent runs."""
    from protoblend.site.state.backups import write_backup

    samples = format_count(write_backup(state_directory, file), "labelled sample")
    print_line(f"Wrote {file} with {samples}. They are raw rows, so keep it private.")


def restore_site(file: FileArgument, state_directory: StateOption) -> None:
    """Give a replacement device the labels of a backup. Stop its agent first."""
    from protoblend.site.state.backups import restore_backup

    if state_directory.exists():
        require_directory_owner(state_directory)
    samples = format_count(restore_backup(file, state_directory), "labelled sample")
    print_line(f"Restored {samples} into {state_directory}.")
