"""`protoblend sites`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, create_group
from protoblend.cli.output import format_count, print_json, print_line, print_table

if TYPE_CHECKING:
    from protoblend.protocol.admin import SiteAction

app = create_group("Enroll sites and manage their tokens.")

# The help text of each action and, if it returns no tokens, its past participle.
_ACTIONS: "dict[SiteAction, tuple[str, str | None]]" = {
    "enroll": ("Enroll sites and print their tokens. An enrolled site keeps its token.", None),
    "rotate": ("Print new tokens for sites. Their old tokens stop working.", None),
    "revoke": ("Make sites' tokens stop working. `enroll` gives them new ones.", "revoked"),
    "exclude": ("From the next round on, make sites nobody's peer.", "excluded"),
    "include": ("From the next round on, undo `exclude`.", "included"),
}


@app.command("list")
def list_sites(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List the enrolled sites."""
    sites = call_cluster(cluster, lambda client: client.list_sites())
    if as_json:
        print_json(sites)
        return
    print_table(
        ["SITE_ID", "REVOKED", "EXCLUDED", "LATEST_ROUND"],
        ([site.site_id, site.revoked, site.excluded, site.latest_round] for site in sites),
    )


def _register_action(action: "SiteAction", help_text: str, participle: str | None) -> None:
    @app.command(action, help=help_text)
    def change_sites(
        cluster: ClusterOption,
        site_ids: Annotated[list[str] | None, typer.Argument(metavar="[SITE_ID]...")] = None,
        file: Annotated[
            Path | None,
            typer.Option(metavar="SITES.csv", help="A CSV file with a site_id column."),
        ] = None,
        as_json: JsonOption = False,
    ) -> None:
        from protoblend.admin.provisioning.site_list import read_site_ids

        all_ids = list(dict.fromkeys([*(site_ids or []), *(read_site_ids(file) if file else [])]))
        if not all_ids:
            raise AdminError("no site was given; pass SITE_ID arguments or --file SITES.csv")
        tokens = call_cluster(cluster, lambda client: client.change_sites(all_ids, action))
        if as_json:
            print_json({participle: all_ids} if participle else tokens)
        elif participle:
            print_line(f"{participle.capitalize()} {format_count(len(all_ids), 'site')}.")
        else:
            print("\n".join(map(",".join, [("site_id", "token"), *tokens.items()])))


for _action, _description in _ACTIONS.items():
    _register_action(_action, *_description)
