import re

import numpy as np
import pytest

from protoblend.evaluation import load_fleet_csv, run_evaluation
from protoblend.evaluation.fleet_csv import find_last_day_start
from tests.support.fleet_files import create_fleet_arrays, format_fleet_csv, save_fleet_csv

LINES = [
    "Site ID,timestamp,hardware,Tag floor,label,a,b",
    "x,2027-01-09 09:00:20,,,,7,70",
    "x,2027-01-09 09:00:00,,,,5,50",
    "x,2027-01-09 09:00:10,,,2,6,60",
    "x,2027-01-08 09:00:10,ap1,3,1,2,20",
    "x,2027-01-08 09:00:00,ap1,,0,1,10",
    "x,2027-01-07 09:00:00,,,,3,30",
    "y,2027-01-09 08:00:00,ap2,,4,8,80",
    "z,2027-01-10 08:00:00,ap2,,,9,90",
]


def load_lines(directory, lines, **options):
    return load_fleet_csv(save_fleet_csv(directory, lines), **options)


def test_last_labelled_day_is_held_out_and_rows_are_in_time_order(tmp_path):
    fleet = load_lines(tmp_path, LINES)
    x, y, z = map(fleet.load_site, range(fleet.site_count))
    assert x.tags == {"hardware": "ap1", "floor": "3"}
    assert x.train_features.tolist() == [[1, 10], [2, 20]]
    assert x.train_labels.tolist() == [0, 1]
    assert x.unlabelled_features.tolist() == [[3, 30]]
    assert x.test_features.tolist() == [[5, 50], [6, 60]]
    assert len(y.unlabelled_features) == len(z.test_features) == 0
    evaluation = run_evaluation(fleet, ["constant", "peer"], process_count=1)
    assert evaluation.labels.tolist() == [2, 4]
    assert fleet.test_row_numbers.tolist() == [3, 7]


def test_split_can_be_set(tmp_path):
    site = load_lines(tmp_path, LINES, test_from="2027-01-08 09:00:05").load_site(0)
    assert (site.train_labels.tolist(), site.test_labels.tolist()) == ([0], [1, -1, 2])


@pytest.mark.parametrize("method", ["none", "peer"])
def test_count_depends_on_no_later_row(tmp_path, method):
    arrays = create_fleet_arrays(site_count=2)
    arrays |= {name: np.concatenate([arrays[name]] * 12) for name in arrays if "test" in name}
    arrays["test_features"] += np.random.default_rng(0).normal(0.5, 0.5, (576, 5))
    lines = format_fleet_csv(arrays)
    whole, shortened = (
        run_evaluation(load_lines(tmp_path, part), [method], process_count=1).predictions[method]
        for part in (lines, lines[:-300])
    )
    np.testing.assert_array_equal(whole[:-300], shortened)


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        ("#4 bus", "#4 bus"),
        ("# 4", "# 4"),
        ("Bus\N{NO-BREAK SPACE}4", "Bus 4"),
        ('"Bus\n4"', "Bus 4"),
        ("A\N{ZERO WIDTH NON-JOINER}B", "A\N{ZERO WIDTH NON-JOINER}B"),
    ],
)
def test_any_name_is_a_site(tmp_path, cell, expected):
    fleet = load_lines(tmp_path, [re.sub("^x", cell, line) for line in LINES])
    site = fleet.load_site(0)
    assert (site.info.site_id, site.train_labels.tolist()) == (expected, [0, 1])
    assert fleet.invalid_row_count == 0


@pytest.mark.parametrize("time", [0, 1_800_000_050, 1_800_172_800, 4_000_000_000])
def test_one_wrong_time_is_reported_and_changes_no_other_row(tmp_path, time):
    lines = format_fleet_csv(create_fleet_arrays())
    expected = load_lines(tmp_path, lines).test_row_numbers.tolist()
    row_number = expected.pop(70)
    lines[row_number] = re.sub(r",\d+", f",{time}", lines[row_number], count=1)
    fleet = load_lines(tmp_path, lines)
    assert fleet.test_row_numbers.tolist() == expected
    assert [message[:17] for message in fleet.invalid_row_messages] == [
        f"row {row_number}: its time"
    ]


def test_rolling_feature_is_kept_and_a_site_without_it_is_reported(tmp_path):
    header, *rows = format_fleet_csv(create_fleet_arrays())
    lines = [f"{header},mean", *(f"{row},{'' if n < 40 else n % 7}" for n, row in enumerate(rows))]
    fleet = load_lines(tmp_path, lines)
    assert (fleet.feature_names[-1], fleet.invalid_row_count) == ("mean", 0)
    assert load_lines(tmp_path, [*lines, f"other{rows[0]},"]).invalid_row_count == 1


def test_row_counter_is_no_feature(tmp_path):
    header, *rows = format_fleet_csv(create_fleet_arrays())
    lines = [f"{header},tick", *(f"{row},{index}" for index, row in enumerate(rows))]
    fleet = load_lines(tmp_path, lines)
    assert fleet.counter_names == ["tick"]
    assert fleet.load_site(0).train_features.shape == (45, 5)


@pytest.mark.parametrize(
    ("hours", "start_hour"),
    [([8, 17, 32, 41], 24), (range(48), 24), ([15, 23, 24, 25, 39, 47, 48, 49], 26)],
)
def test_day_boundary_splits_no_visit(hours, start_hour):
    assert find_last_day_start(3600.0 * np.array(hours)) == 3600 * start_hour


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        (["time,label,a", "1,1,1"], "lacks the column 'site'; pass --site-column"),
        (["site,label,a", "x,1,1"], "pass --time-column"),
        (["site,time,label,a", "x,1,,1"], "no row has a label"),
        (["site,time,label,a", "x,1,1,1", "x,2,2,2"], "leaves none for training"),
        (["site,time,label,a", "x,01/02/2027,1,1"], "line 2: time is '01/02/2027', which may"),
        (["site,time,label,a", "x,1,1,1 234"], "no row is valid; line 2: a is '1 234'"),
        (["site,time,label,a,b", "x,1,1,1,(5)"], "line 2: b is '(5)'; expected one finite number"),
        (["site,time,label,a,b", "x,1,1,1,5-"], "line 2: b is '5-'; expected one finite number"),
        (["site,time,room,label,a", "x,1,A,1,1", "x,2,B,1,1"], "line 3: room is 'B', but 'A'"),
        ([*LINES, "x,2027-01-09 10:00Z,,,,1,1"], "row 1 has none; pass its zone as --time-zone"),
        (["site,time,label,a", ",1,1,1"], "row 1: site is ''"),
        ([*LINES, "x,2027-01-09,ap2,,,1,1"], "row 9: hardware is 'ap2', but earlier rows"),
        ([*LINES, "# y,2027-01-09,,,,1,1"], "row 9: '# y' is either a site or a comment"),
        ([*LINES, "h\ufffdtel,2027-01-09,,,,1,1"], "is not UTF-8"),
        ([*LINES, f"y,2027-01-09,,{'a' * 200},,1,1"], "floor"),
    ],
)
def test_unusable_file_is_refused(tmp_path, lines, message):
    with pytest.raises(ValueError, match=re.escape(message)):
        load_lines(tmp_path, lines)


def test_order_of_the_columns_changes_no_feature(tmp_path):
    lines = [",".join(line.split(",")[::-1]) for line in LINES]
    assert load_lines(tmp_path, lines).load_site(0).train_features.tolist() == [[1, 10], [2, 20]]
