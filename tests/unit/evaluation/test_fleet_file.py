import re

import numpy as np
import pytest

from protoblend.evaluation import load_fleet_file
from tests.support.fleet_files import create_fleet_arrays, save_fleet

ARRAYS = create_fleet_arrays()
TRAIN_COUNT = len(ARRAYS["train_label"])


def replace_value(name, index, value):
    array = ARRAYS[name].astype(float)
    array[index] = value
    return {name: array}


def convert_arrays(suffix, convert):
    return {name: convert(array) for name, array in ARRAYS.items() if name.endswith(suffix)}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"train_label": None}, "array train_label is missing"),
        ({"test_site": ARRAYS["test_site"][1:]}, "test_site has 143 rows, but test_features"),
        ({"test_features": ARRAYS["test_features"][:, 1:]}, "test_features has 4 columns"),
        ({"train_features": ARRAYS["train_features"][:, 0]}, "train_features has shape (270,)"),
        ({"test_features": np.empty((0, 5))}, "test_features has shape (0, 5)"),
        ({"train_features": ARRAYS["train_features"] * 1j}, "train_features has type complex128"),
        ({"train_label": np.eye(21)[ARRAYS["train_label"]]}, "train_label has shape (270, 21)"),
        ({"train_site": ARRAYS["train_site"].astype(object)}, "column.to_numpy(dtype=str)"),
        (replace_value("train_features", (7, 2), np.nan), "train_features[7, 2] is nan"),
        (replace_value("test_features", (3, 0), np.inf), "test_features[3, 0] is inf"),
        (replace_value("train_label", 4, 21), "train_label[4] is 21"),
        (replace_value("test_label", 4, 1.5), "test_label[4] is 1.5"),
        (replace_value("train_site", 9, np.nan), "train_site[9] is nan"),
        ({"train_time": np.full(TRAIN_COUNT, "NaT", "datetime64[s]")}, "train_time[0] is NaT"),
        ({"is_embedding": "yes"}, "is_embedding is"),
        ({"tag_room_type": ["bus"]}, "array tag_site is missing"),
        ({"tag_site": [0, 0], "tag_hardware": ["a", "b"]}, "tag_hardware has more than one value"),
        ({"tag_site": [0], "tag_hardware": ["a" * 200]}, "tag_hardware: "),
        ({"tag_site": ["site-0"], "tag_hardware": ["a"]}, "tag_site has no site of train_site"),
        (
            convert_arrays("features", lambda rows: np.tile(rows, 205)) | {"is_embedding": True},
            "is_embedding is true and train_features has 1025 columns",
        ),
    ],
)
def test_malformed_array_is_named(tmp_path, changes, message):
    with pytest.raises(ValueError, match=re.escape(message)):
        load_fleet_file(save_fleet(tmp_path, ARRAYS | changes))


def test_unreadable_file_is_refused(tmp_path):
    with pytest.raises(ValueError, match=r"cannot read .*missing\.npz"):
        load_fleet_file(tmp_path / "missing.npz")
    path = save_fleet(tmp_path, ARRAYS)
    content = path.read_bytes()
    path.write_bytes(content[:-100])
    with pytest.raises(ValueError, match=r"not a complete \.npz"):
        load_fleet_file(path)
    path.write_bytes(content[:1000] + b"\xff" + content[1001:])
    with pytest.raises(ValueError, match="train_site cannot be read"):
        load_fleet_file(path)


@pytest.mark.parametrize(
    "changes",
    [
        convert_arrays("site", lambda ids: ids.astype(str)),
        {"train_site": ARRAYS["train_site"].astype("S"), "test_site": ARRAYS["test_site"] * 1.0},
        convert_arrays("label", lambda labels: labels.astype(np.float32)[:, None]),
        convert_arrays("label", lambda labels: labels.astype(np.uint8)),
        convert_arrays("features", lambda rows: np.asfortranarray(rows.astype(">f8"))),
        convert_arrays("features", lambda rows: rows * 2.0**400),
        convert_arrays("features", lambda rows: rows * 2.0**-400),
    ],
)
def test_equivalent_files_give_the_same_site(tmp_path, changes):
    expected = load_fleet_file(save_fleet(tmp_path, ARRAYS)).load_site(2)
    site = load_fleet_file(save_fleet(tmp_path, ARRAYS | changes)).load_site(2)
    assert site.info == expected.info
    for name in ("train_features", "train_labels", "test_features", "test_labels"):
        np.testing.assert_array_equal(getattr(site, name), getattr(expected, name))


@pytest.mark.parametrize("time_type", ["datetime64[m]", str])
def test_optional_arrays_reach_their_site(tmp_path, time_type):
    times = np.datetime64("1970-01-01T00:00") + np.arange(TRAIN_COUNT)
    optional_arrays = {
        "train_time": times.astype(time_type),
        "tag_site": [3, 2, 2],
        "tag_room_type": ["classroom", "bus", "bus"],
        "tag_hardware": ["ap1", "", ""],
        "test_labels": ARRAYS["test_label"],
    }
    fleet = load_fleet_file(save_fleet(tmp_path, ARRAYS | optional_arrays))
    site = fleet.load_site(2)
    assert site.tags == {"room_type": "bus"}
    assert fleet.load_site(0).tags == {}
    np.testing.assert_array_equal(site.train_times, 60 * np.flatnonzero(ARRAYS["train_site"] == 2))
    assert fleet.ignored_array_names == ["test_labels"]
