"""The commands of operators and analysts, which the package `protoblend-site` leaves out."""

import typer

from protoblend.cli import (
    backup,
    certificates,
    cluster,
    demo,
    evaluate,
    explain,
    node,
    nodes,
    operators,
    report,
    rounds,
    secrets,
    settings,
    simulate,
    sites,
    spaces,
    status,
)


def add_cluster_commands(app: typer.Typer) -> None:
    app.command("demo")(demo.run_demo)
    app.add_typer(cluster.app, name="cluster")
    app.add_typer(node.app, name="node")
    app.command("status")(status.show_status)
    app.command("report")(report.show_report)
    app.add_typer(sites.app, name="sites")
    app.add_typer(spaces.app, name="spaces")
    app.add_typer(rounds.app, name="rounds")
    app.command("explain")(explain.explain_site)
    app.add_typer(settings.app, name="settings")
    app.add_typer(nodes.app, name="nodes")
    app.add_typer(certificates.app, name="certificates")
    app.add_typer(operators.app, name="operators")
    app.command("audit")(operators.show_audit_log)
    app.add_typer(secrets.app, name="secrets")
    app.command("backup")(backup.back_up_cluster)
    app.command("restore")(backup.restore_cluster)
    app.command("recover")(backup.recover_cluster)
    app.command("simulate")(simulate.simulate_sites)
    app.command("check-history")(simulate.check_history)
    app.command("evaluate")(evaluate.evaluate_fleet)
