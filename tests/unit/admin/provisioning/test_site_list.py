import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.site_list import (
    find_unknown_room_types,
    read_sites,
    select_share,
)
from protoblend.protocol.site_settings import SettingsChange


@pytest.mark.parametrize(
    "content",
    [
        b"site_id\nbus-1\n007\n",
        b"\xef\xbb\xbfsite_id,room\r\nbus-1,bus\r\n007,hotel\r\n,\r\n",
        b'site_id,address\nbus-1,"Depot\n1, Main Street\n\nTown"\n007\n',
        b"site_id\rbus-1\r007",
        b"sep=;\nroom;Site ID\nbus, long;bus-1\nhotel;007\n",
        b'Fleet, 2027\n\nroom\tSITE_ID \n"two\nlines"\t bus-1 \nh\xf4tel\t"007"\n',
        b"site_id,room\nbus-1,bus\nsite_id,room\n007,hotel\nbus-1,bus\n",
    ],
)
def test_spreadsheet_forms_give_the_same_sites(tmp_path, content):
    (tmp_path / "sites.csv").write_bytes(content)
    assert list(read_sites(tmp_path / "sites.csv")) == ["bus-1", "007"]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "no header that names the column 'site_id'"),
        (b"name\nbus-1\n", "no header that names the column 'site_id'"),
        ("site_id\nbus-1\n".encode("utf-16"), "CSV UTF-8"),
        (b"site_id\n\n", "no site under"),
        (b"site_id,hardware\na,x\na,y\n", "line 3: hardware is 'y', but 'x'"),
        (b"site_id,room_type\na,h\xf4tel\n", "line 2: room_type .* CSV UTF-8"),
        (b"site_id,room_type\na," + b"x" * 129, "129 characters"),
        (b"site_id,site_id\na,b\n", "more than one"),
        (b"site_id\nbus-1\n1.23E+11\n", r"line 3: site_id '1.23E\+11'"),
        (b"room,site_id\nbus\n", "line 2: 1 columns; the header has 2"),
        (b"site_id,room_type,hardware\na,ax200\n", "line 2: 2 columns; the header has 3"),
        (b"site_id,room_type,hardware\na,bus, long,ax200\n", "line 2: 4 columns"),
        (b"site_id,room_type\n#4 bus,bus\n", "line 2: site_id '#4 bus'"),
        (b'site_id,note\nbus-1,"open\nbus-2,x\n', "line 2: a quoted cell has no closing"),
        (b"site_id,seats\nbus-1,4\nTotal,4\n", "line 3: 'Total' looks like a summary row"),
        (b"site_id,room type,hardwre\na,bus,x\n", "column 'hardwre' is unknown"),
        (b"site_id,mode\na,off\n", "line 2: mode is 'off'"),
        (b"site_id,capacity\na,0\n", "line 2: .* capacity is '0'"),
        (b"site_id,capacity\na,4\na,5\n", "line 3: capacity is '5', but '4'"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, content, message):
    (tmp_path / "sites.csv").write_bytes(content)
    with pytest.raises(AdminError, match=message):
        read_sites(tmp_path / "sites.csv", ["room,note", "Seats"])


def test_room_type_and_hardware_are_kept(tmp_path):
    content = "Hardware;Site ID;Room Type\nax200;a; ho\u0302tel \n;b;\n;c;bus\nax210;c;\n"
    (tmp_path / "sites.csv").write_text(content, encoding="utf-8")
    expected = {
        "a": SettingsChange("hôtel", "ax200"),
        "b": SettingsChange(),
        "c": SettingsChange("bus", "ax210"),
    }
    assert read_sites(tmp_path / "sites.csv", []) == expected


def test_mode_and_capacity_are_read_unless_their_column_is_ignored(tmp_path):
    (path := tmp_path / "sites.csv").write_text("site_id,token,Mode,capacity\na,x,Shadow,12\n")
    assert read_sites(path, []) == {"a": SettingsChange(mode="shadow", capacity=12)}
    assert read_sites(path, ["capacity"]) == {"a": SettingsChange(mode="shadow")}


def test_a_larger_share_contains_a_smaller_one_in_any_order():
    site_ids = [f"bus-{index}" for index in range(100)]
    shares = [select_share(site_ids, percent) for percent in (0, 0.1, 7, 50, 100)]
    assert list(map(len, shares)) == [0, 1, 7, 50, 100]
    assert set(shares[1]) < set(shares[2]) < set(shares[3])
    assert select_share(site_ids[::-1], 7) == shares[2]


@pytest.mark.parametrize(
    ("names", "known_names", "expected"),
    [
        (["bus"] * 9 + ["hotel"] * 5 + ["buss"], [], [("buss", "bus")]),
        (["shopp"] * 9, ["bus", "shop"], [("shopp", "shop")]),
        (["classroom"] * 9 + ["class room"] * 3, [], [("class room", "classroom")]),
        (["BUS"], ["bus", "shop"], []),
        (["bus"], [], []),
    ],
)
def test_a_room_type_that_no_other_site_has_gets_the_nearest_one(names, known_names, expected):
    assert find_unknown_room_types(names, known_names, 20) == expected


@pytest.mark.parametrize("cell", ["#N/A", "NA", "NULL", " nan", "-"])
def test_a_missing_value_is_an_empty_cell(tmp_path, cell):
    rows = ["site_id,room_type,hardware,mode,capacity", "a" + 4 * f",{cell}", f"b,#1,{cell},,"]
    (tmp_path / "sites.csv").write_text("\n".join(rows))
    expected = {"a": SettingsChange(), "b": SettingsChange("#1")}
    assert read_sites(tmp_path / "sites.csv", []) == expected


@pytest.mark.parametrize("cell", ["#REF!", "#NAME?", "#NV", "#N/D", "#¡VALOR!", "Err:502", "\\N"])
def test_an_error_value_is_refused(tmp_path, cell):
    (tmp_path / "sites.csv").write_text(f"site_id,room_type\na,{cell}\n", "utf-8")
    with pytest.raises(AdminError, match="line 2: room_type is the error value"):
        read_sites(tmp_path / "sites.csv", [])
