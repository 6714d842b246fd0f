"""The docs agree with the files and commands that they name."""

import re
from pathlib import Path

import pytest
import typer.main

from protoblend.cli.main import create_app

ROOT = Path(__file__).parents[2]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/*.md")])
MANUAL_PAGES = [page for page in PAGES if ROOT / "journal" not in page.parents]


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_relative_links_resolve(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", read_prose(page)):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in list_anchors(target), f"{path}#{anchor}"


@pytest.mark.parametrize("page", MANUAL_PAGES, ids=lambda page: page.name)
def test_commands_and_options_exist(page):
    text = page.read_text().replace("\\\n", " ")
    for line in re.findall(r"(?:^|`|\$ |\$\(|\| )protoblend ([^`|#\n]+)", text, re.MULTILINE):
        command, words = typer.main.get_command(create_app()), line.split()
        if words[0] not in command.commands:
            assert "--" not in line, f"unknown command in {line!r}"
            continue
        while words and words[0] in getattr(command, "commands", {}):
            command = command.commands[words.pop(0)]
        if words and hasattr(command, "commands"):
            assert not words[0].isalpha(), f"unknown subcommand in {line!r}"
        options = {name for item in command.params for name in item.opts + item.secondary_opts}
        assert set(re.findall(r" (--[a-z-]+)", line)) <= {*options, "--help"}, line


def test_readme_shows_the_minimal_site():
    (snippet,) = re.findall(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    assert (ROOT / "examples/minimal_site.py").read_text().endswith(snippet)
