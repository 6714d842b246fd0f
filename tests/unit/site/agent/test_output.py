import json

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
