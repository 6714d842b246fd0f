"""`protoblend report`."""

import re
import sys
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, parse_duration
from protoblend.cli.output import (
    escape_text,
    format_count,
    format_time,
    print_json,
    print_line,
    print_table,
)

if TYPE_CHECKING:
    from protoblend.protocol.reports import FleetReport, GroupOutcome, LabellingVisit

_LISTED_SITE_COUNT = 10
_VERDICTS = {
    "helping": "helps",
    "hurting": "hurts",
    "unclear": "no clear effect",
    "unmeasured": "not measured",
}
_LABEL_GROUPS = {
    "none": "none above 0",
    "few": "few",
    "many": "enough to measure",
    "no_blend": "any, but no blend",
    "all": "(all)",
}


def show_report(
    cluster: ClusterOption,
    since: Annotated[
        str,
        typer.Option(metavar="DURATION", help="How far back to look, such as 30m, 12h or 90d."),
    ] = "7d",
    only_visits: Annotated[
        bool, typer.Option("--visits", help="Show only the labelling visits, all of them.")
    ] = False,
    by_labels: Annotated[
        bool,
        typer.Option(
            "--by-labels", help="Show only the gain of sites with no, few and many labels."
        ),
    ] = False,
    as_json: JsonOption = False,
    as_csv: Annotated[
        bool, typer.Option("--csv", help="Print CSV: one row for each cohort and period.")
    ] = False,
) -> None:
    """Show whether sharing helps, how well each cohort counts, and where to label next."""
    if as_json and as_csv:
        raise typer.BadParameter("pass --json or --csv, not both")
    if only_visits and by_labels:
        raise typer.BadParameter("pass --visits or --by-labels, not both")
    since_seconds = parse_duration("--since", since)
    report = call_cluster(cluster, lambda client: client.get_report(since_seconds))
    if by_labels:
        _print_label_groups(report, as_json, as_csv)
    elif as_json:
        print_json(report.labelling_visits if only_visits else report)
    elif as_csv:
        _print_csv(_list_visit_rows(report) if only_visits else _list_history_rows(report))
    elif only_visits:
        _print_visits(report.labelling_visits)
    else:
        _print_outcomes(report)
        print_line()
        _print_unreliable_sites(report)
        _print_visits(_select_best_visits(report))


def _print_outcomes(report: "FleetReport") -> None:
    for sentence in report.summary:
        print_line(sentence)
    if not (history := report.fleet.history):
        return
    print_line()
    print_line(
        f"{format_count(report.round_count, 'round')}, closed from "
        f"{format_time(history[0].first_closed_at)} to {format_time(history[-1].last_closed_at)}. "
        "ERROR is the held-out MAE of the sites that measure it. GAIN is what blends remove from "
        "a site's error, in people."
    )
    print_table(
        [
            *("ROOM_TYPE", "HARDWARE", "SITES", "PARTICIPATION", "ERROR", "UNRELIABLE", "SHARING"),
            *("GAIN", "HELPED", "HURT", "UNMEASURED", "TREND"),
        ],
        map(_format_group, [report.fleet, *report.cohorts]),
    )


def _format_group(group: "GroupOutcome") -> list[str | None]:
    def format_share(share: float | None) -> str | None:
        return None if share is None else f"{share:.0%}"

    shares = group.helped_share, group.hurt_share, group.unmeasured_share
    site_count = group.enrolled_site_count if group.site_count is None else group.site_count
    gain, margin, change = group.get_judged_gain()
    return [
        {"fleet": "(all)", "other": "(other)"}.get(group.scope, group.room_type or None),
        group.hardware or None,
        f"{site_count:,.0f}",
        format_share(group.participation),
        None if group.error is None else f"{group.error:.2f}",
        format_share(group.unreliable_share),
        _VERDICTS[group.verdict],
        _format_gain(gain, margin),
        *map(format_share, shares),
        group.trend + ("" if change is None else f" ({change:+z.2f})"),
    ]


def _format_gain(gain: float | None, margin: float | None) -> str | None:
    suffix = "" if margin is None else f" ± {margin:.2f}"
    return None if gain is None else f"{gain:+z.2f}{suffix}"


def _print_label_groups(report: "FleetReport", as_json: bool, as_csv: bool) -> None:
    """The last row is the mean of the others, weighted by their sites."""
    from protoblend.protocol.reports import LabelGroup

    fleet, groups = report.fleet, list(report.label_groups)
    if groups and fleet.estimated_gain is not None and fleet.estimated_gain_margin is not None:
        estimate = fleet.estimated_site_count, fleet.estimated_gain, fleet.estimated_gain_margin
        groups.append(LabelGroup("all", *estimate, None))
    names = LabelGroup.__struct_fields__
    if as_json:
        print_json(groups)
    elif as_csv:
        _print_csv([[*names], *([getattr(group, name) for name in names] for group in groups)])
    elif not groups:
        print_line(
            "The gain by labels is unknown. It needs 3 well-labelled sites of version 0.4.0 or "
            "later that have a blend."
        )
    else:
        print_line(report.summary[0])
        print_line()
        print_line("ERROR is the MAE with blends and GAIN what they remove from it, in people.")
        print_table(
            ["LABELS", "SITES", "ERROR", "GAIN"],
            (
                [
                    *(_LABEL_GROUPS[group.labels], f"{group.site_count:,}"),
                    None if group.error is None else f"{group.error:.2f}",
                    _format_gain(group.gain, group.gain_margin),
                ]
                for group in groups
            ),
        )


def _print_unreliable_sites(report: "FleetReport") -> None:
    if not (sites := report.unreliable_sites[:_LISTED_SITE_COUNT]):
        return
    print_line(f"Sites with unreliable counts, {len(sites)} of {report.unreliable_site_count:,}:")
    print_table(
        ["SITE_ID", "ROOM_TYPE", "HARDWARE", "WHY"],
        (
            [site.site_id, site.room_type or None, site.hardware or None, site.reason]
            for site in sites
        ),
    )
    print_line()


def _is_ranked(visits: "list[LabellingVisit]") -> bool:
    """A viewer gets neither the counts nor the order."""
    return any(visit.counts for visit in visits)


def _select_best_visits(report: "FleetReport") -> "list[LabellingVisit]":
    """Return every visit if the node does not tell a viewer which are the best."""
    from protoblend.protocol.reports import BEST_VISIT_COUNT

    visits, best_ids = report.labelling_visits, report.best_visit_site_ids
    if _is_ranked(visits):
        return visits[:BEST_VISIT_COUNT]
    return [visit for visit in visits if visit.site_id in best_ids] or visits


def _print_visits(visits: "list[LabellingVisit]") -> None:
    from protoblend.protocol.reports import format_ranges

    if not visits:
        print_line("No labelling visit is suggested.")
        return
    if not _is_ranked(visits):
        print_line(
            f"The {format_count(len(visits), 'labelling visit')} that would help most, among the "
            "sites of the last day, as an unordered group. Only an admin sees their order:"
        )
        print_table(
            ["SITE_ID", "ROOM_TYPE", "HARDWARE", "WHY"],
            ([x.site_id, x.room_type or None, x.hardware or None, x.reason] for x in visits),
        )
        return
    print_line("Labelling visits that would help most, among the sites of the last day:")
    print_table(
        ["RANK", "SITE_ID", "ROOM_TYPE", "HARDWARE", "OPEN_REQUESTS", "COUNTS_TO_LABEL", "WHY"],
        (
            [
                *(rank, visit.site_id, visit.room_type or None, visit.hardware or None),
                *(visit.open_request_count, format_ranges(visit.counts) or None, visit.reason),
            ]
            for rank, visit in enumerate(visits, 1)
        ),
    )


def _list_history_rows(report: "FleetReport") -> list[list[object]]:
    from protoblend.protocol.reports import Outcome

    rounds = "first_round", "last_round", "round_count"
    times = "first_closed_at", "last_closed_at"
    names = [*rounds, *Outcome.__struct_fields__]
    rows: list[list[object]] = [["scope", "room_type", "hardware", *times, *names]]
    for group in [report.fleet, *report.cohorts]:
        for period in group.history:
            rows.append(
                [
                    *(group.scope, group.room_type, group.hardware),
                    *(format_time(getattr(period, name)) for name in times),
                    *(getattr(period, name) for name in names),
                ]
            )
    return rows


def _list_visit_rows(report: "FleetReport") -> list[list[object]]:
    rows: list[list[object]] = [
        ["rank", "site_id", "room_type", "hardware", "counts", "score", "reason", "open_requests"]
    ]
    is_ranked = _is_ranked(report.labelling_visits)
    for rank, visit in enumerate(report.labelling_visits, 1):
        counts = " ".join(map(str, visit.counts))
        rows.append(
            [
                rank if is_ranked else None,
                visit.site_id,
                visit.room_type,
                visit.hardware,
                counts,
                visit.score if is_ranked else None,
                visit.reason,
                visit.open_request_count if is_ranked else None,
            ]
        )
    return rows


def _print_csv(rows: list[list[object]]) -> None:
    import csv

    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerows([_escape_cell(c) if isinstance(c, str) else c for c in row] for row in rows)


def _escape_cell(text: str) -> str:
    """A spreadsheet runs a cell that starts with one of `=+-@`, and may split cells at `;`."""
    return re.sub(r"""(^|;)(?=[\s"]*[=+\-@])""", r"\1'", escape_text(text))
