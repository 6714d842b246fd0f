"""`protoblend certificates`."""

import functools
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, create_group
from protoblend.cli.output import format_time, print_json, print_line, print_table

if TYPE_CHECKING:
    from protoblend.config.cluster import Cluster

app = create_group("Check, renew and replace TLS certificates.")

ExtraNamesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--extra-name", metavar="HOST", help="Another name in the server certificates. Repeatable."
    ),
]
FilesOnlyOption = Annotated[
    bool,
    typer.Option(
        "--files-only",
        help="Only write the files in DIR, for nodes whose certificates have expired or are "
        "read-only. DIR must be the directory of the last rotation.",
    ),
]


@app.command("list")
def list_certificates(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """Show when the certificates in DIR and on the nodes expire."""
    from protoblend.admin.provisioning.expiry import list_file_expiries, list_served_expiries
    from protoblend.config.cluster import load_cluster

    loaded_cluster = load_cluster(cluster)
    expiries = list_file_expiries(loaded_cluster) + list_served_expiries(loaded_cluster)
    if as_json:
        print_json(expiries)
        return
    print_table(
        ["CERTIFICATE", "EXPIRES_AT"],
        ([row.source, format_time(row.expires_at) or "no valid connection"] for row in expiries),
    )


@app.command("renew")
def renew_certificates(
    cluster: ClusterOption,
    extra_names: ExtraNamesOption = None,
    is_files_only: FilesOnlyOption = False,
) -> None:
    """Reissue the generated certificates for two years. Sites need no change."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import delivery, renewal

    change_config = functools.partial(renewal.add_extra_names, hosts=extra_names or [])
    with lock_cluster(cluster) as loaded_cluster:
        result = call_cluster(
            cluster,
            lambda client: delivery.renew_certificates(
                client, change_config, is_files_only=is_files_only
            ),
        )
    print_delivery(loaded_cluster, *result)
    print_own_certificate_notice(loaded_cluster, "Replace them with `certificates install`.")


@app.command("issue")
def issue_certificate(
    cluster: ClusterOption,
    hosts: Annotated[list[str], typer.Argument(metavar="HOST...", help="The balancer's names.")],
    output: Annotated[Path, typer.Option(metavar="PEM", help="For the certificate and its key.")],
) -> None:
    """Issue a certificate for a load balancer that terminates TLS. Sites already trust it."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import cluster_keys, renewal

    with lock_cluster(cluster):
        keys = call_cluster(cluster, cluster_keys.fetch_cluster_keys)
        keys.require_answer()
        renewal.issue_balancer_certificate(keys.load_authority(), hosts, output)
    print_line(f"Wrote {output}, which is valid for two years. Keep it private.")


@app.command("install")
def install_certificate(
    cluster: ClusterOption,
    certificate: Annotated[
        Path, typer.Option(metavar="PEM", help="The certificate, then its intermediates.")
    ],
    key: Annotated[Path, typer.Option(metavar="PEM", help="Its unencrypted private key.")],
    ca: Annotated[Path, typer.Option(metavar="PEM", help="The root CA that signed it.")],
    names: Annotated[
        list[str] | None, typer.Argument(metavar="[NAME]...", help="[default: every node]")
    ] = None,
    is_files_only: FilesOnlyOption = False,
) -> None:
    """Present your own certificate to sites. They must already trust its CA."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import delivery
    from protoblend.config.cluster import load_cluster

    with lock_cluster(cluster) as loaded_cluster:
        result = call_cluster(
            cluster,
            lambda client: delivery.install_certificate(
                client, names or [], certificate, key, ca, is_files_only=is_files_only
            ),
        )
    print_delivery(loaded_cluster, *result)
    print_line(f"{load_cluster(cluster).ca_path} holds every CA that a site has to trust.")


def print_delivery(cluster: "Cluster", served_names: list[str], paths: list[Path]) -> None:
    for path in paths:
        print_line(f"Wrote {path}")
    if served_names:
        print_line(f"The new certificates are in use on {', '.join(served_names)}.")
    if paths and not cluster.config.is_local:
        print_line("Copy each file into its node's bundle on that machine.")
        print_line("If [files] in node.toml has moved that file, copy it to that path.")
        if not served_names:
            print_line("Until then the nodes serve their old certificates. They need no restart.")


def print_own_certificate_notice(cluster: "Cluster", advice: str) -> None:
    from protoblend.config.cluster import DEFAULT_FILES

    if cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate:
        print_line(f"Certificates of your own CA are unchanged. {advice}")
