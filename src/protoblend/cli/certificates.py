"""`protoblend certificates`."""

from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, create_group
from protoblend.cli.output import format_time, print_json, print_line, print_table

app = create_group("Check, renew and replace TLS certificates.")

ExtraNamesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--extra-name", metavar="HOST", help="Another name in the server certificates. Repeatable."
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
def renew_certificates(cluster: ClusterOption, extra_names: ExtraNamesOption = None) -> None:
    """Reissue the generated certificates for two years. Sites need no change."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import renewal
    from protoblend.config.cluster import load_cluster

    with lock_cluster(cluster) as loaded_cluster:
        call_cluster(cluster, renewal.require_current_bundles)
        if extra_names:
            renewal.add_extra_names(loaded_cluster, extra_names)
        paths = renewal.renew_certificates(load_cluster(cluster))
    print_renewed_files(cluster, paths)


@app.command("issue")
def issue_certificate(
    cluster: ClusterOption,
    hosts: Annotated[list[str], typer.Argument(metavar="HOST...", help="The balancer's names.")],
    output: Annotated[Path, typer.Option(metavar="PEM", help="For the certificate and its key.")],
) -> None:
    """Issue a certificate for a load balancer that terminates TLS. Sites already trust it."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import renewal

    with lock_cluster(cluster) as loaded_cluster:
        renewal.issue_balancer_certificate(loaded_cluster, hosts, output)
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
) -> None:
    """Present your own certificate to sites. They must already trust its CA."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import renewal
    from protoblend.config.cluster import load_cluster

    with lock_cluster(cluster) as loaded_cluster:
        paths = renewal.install_certificate(loaded_cluster, names or [], certificate, key, ca)
    _print_changed_files(paths, loaded_cluster.config.is_local)
    print_line(f"{load_cluster(cluster).ca_path} holds every CA that a site has to trust.")


def print_renewed_files(directory: Path, paths: list[Path]) -> None:
    from protoblend.admin.provisioning.renewal import omit_unused_server_files
    from protoblend.config.cluster import DEFAULT_FILES, load_cluster

    cluster = load_cluster(directory)
    config = cluster.config
    _print_changed_files(omit_unused_server_files(cluster, paths), config.is_local)
    if not config.is_local and config.trusted_certificates != DEFAULT_FILES.ca_certificate:
        print_line("Do not overwrite a certificate of your own CA, or its key.")


def _print_changed_files(paths: list[Path], is_local: bool) -> None:
    for path in paths:
        print_line(f"Wrote {path}")
    if not is_local:
        print_line("Copy each file into its node's bundle on that machine.")
        print_line("If [files] in node.toml has moved that file, copy it to that path.")
    print_line("Running nodes load new certificates by themselves.")
