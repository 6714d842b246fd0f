import json

import pytest

from protoblend.site.agent.output import Count, CountFormatter
from tests.support.agent_rows import draw_features, format_rows

LABELS = 9 * [0, 1, 2]


def test_periods_end_promptly_and_one_wrong_time_splits_none():
    formatter = CountFormatter("a", "csv", has_details=True, period_seconds=60)
    rows = [
        (0, 1),
        (10, 9),
        (9000, 7),
        (20, 2),
        (60, None),
        (61, None),
        (62, 4),
        (500, 5),
        (501, 5),
    ]
    outputs = [
        formatter.format_counts([Count(row, time, n, n, n, "ok" if n else "stuck")])
        for row, (time, n) in enumerate(rows, 1)
    ]
    assert outputs[4] == "4,0,2,2,2,ok\n3,9000,7,7,7,ok\n"
    assert outputs[8] == "7,60,,,,stuck\n"
    assert "".join(outputs) == outputs[4] + outputs[8]
    assert formatter.format_open_periods() == "9,480,5,5,5,ok\n"


@pytest.mark.parametrize(
    ("groups", "expected"),
    [
        ([(1, "ok", 4), (0, "maybe_still", 3), (0, "no_motion", 3)], "0,0,0,maybe_still"),
        ([(1, "ok", 4), (2, "uncertain", 2), (3, "ok", 4)], "2,2,2,uncertain"),
        ([(5, "ok", 4), (4, "uncertain", 3), (9, "out_of_range", 3)], "5,5,5,uncertain"),
        ([(5, "ok", 4), (None, "stuck", 3), (None, "few_packets", 3)], ",,,stuck"),
        ([(5, "ok", 6), (5, "uncertain", 2), (None, "stuck", 2)], "5,5,5,ok"),
    ],
)
def test_period_is_ok_only_if_most_rows_and_those_of_its_count_are(groups, expected):
    formatter = CountFormatter("a", "csv", has_details=True, period_seconds=60)
    for value, status, row_count in groups:
        formatter.format_counts([Count(1, 0, value, value, value, status)] * row_count)
    assert formatter.format_open_periods() == f"1,0,{expected}\n"


async def test_json_lines_for_each_period(call_agent):
    options = "--format", "jsonl", "--every", "60"
    text = format_rows(draw_features([2, 2, 2, 1, 1], seed=1), time=range(600, 700, 20))
    first = json.loads((await call_agent(text, *options)).splitlines()[0])
    assert first == {"site": "bus-17", "row": 3, "time": 600, "status": "no_model"} | dict.fromkeys(
        ["count", "low", "high"]
    )
    await call_agent(format_rows(draw_features(LABELS, seed=0), LABELS))
    lines = map(json.loads, (await call_agent(text, *options)).splitlines())
    assert [(line["time"], line["count"]) for line in lines] == [(600, 2), (660, 1)]
    await call_agent("label,f0\n", *options, expected_error="--every needs a time column")
