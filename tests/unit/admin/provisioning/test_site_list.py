import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.site_list import read_sites
from protoblend.protocol.admin import Cohort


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
    ],
)
def test_invalid_file_names_the_cause(tmp_path, content, message):
    (tmp_path / "sites.csv").write_bytes(content)
    with pytest.raises(AdminError, match=message):
        read_sites(tmp_path / "sites.csv")


def test_room_type_and_hardware_are_kept(tmp_path):
    content = "Hardware;Site ID;Room Type\nax200;a; ho\u0302tel \n;b;\n;c;bus\nax210;c;\n"
    (tmp_path / "sites.csv").write_text(content, encoding="utf-8")
    expected = {"a": Cohort("hôtel", "ax200"), "b": Cohort(), "c": Cohort("bus", "ax210")}
    assert read_sites(tmp_path / "sites.csv") == expected
