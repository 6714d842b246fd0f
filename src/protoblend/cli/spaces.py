"""`protoblend spaces`."""

from typing import Annotated

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_fleet, create_group
from protoblend.cli.output import print_json, print_line, print_table

app = create_group("Show and replace the encoder and the columns that define each space.")


@app.command("list")
def list_definitions(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List each definition, and the site that it came from."""
    items = call_fleet(cluster, "spaces list", lambda client: client.list_definitions())
    if as_json:
        print_json(items)
    else:
        rows = ([item.space, item.subject, item.site_id, item.next_site_id] for item in items)
        print_table(["SPACE", "SUBJECT", "FROM_SITE", "NEXT_FROM_SITE"], rows)


@app.command("replace")
def replace_space(
    space: str,
    cluster: ClusterOption,
    from_site: Annotated[
        str, typer.Option(metavar="SITE_ID", help="A site with the right encoder and columns.")
    ],
) -> None:
    """Make one site's encoder and columns the definition of a space."""
    call_fleet(cluster, "spaces replace", lambda client: client.replace_space(space, from_site))
    print_line(f"The definition of {from_site} takes effect when its next round closes.")
    print_line("Then restart the sites of this space that run 0.3.1 or earlier.")
