import io
from datetime import timedelta, timezone

import pytest

from protoblend.site.agent.columns import ColumnOptions
from protoblend.site.agent.label_file import read_label_file

START = 1799402400


def read_labels(text):
    zone = timezone(timedelta(hours=1))
    return read_label_file(io.StringIO(text), ColumnOptions(), 900, zone).labels


@pytest.mark.parametrize(
    "text",
    [
        f"time,label\n{START},3\n{START + 300},0\n",
        "Door 2\n\nLabel;Timestamp;Note\n0;08.01.2027 11:05;\n# a note\n3,0;08.01.2027 11:00;x\n",
        f"room,start,end,label\n#4,{START},{START + 300},3\n#4,{START + 300},{START + 600},0\n",
        'Date,From,To,Label,By\n2027-01-08,11:00,11:05,3,"A\nB"\n2027-01-08,11:05,11:10,0,\n',
        "date,time,label\n2027/01/08,11:00 AM,3\ndate,time,label\n2027/01/08,10:05Z,0\n",
        "Start date,Start time,End date,End time,label\n"
        "2027-01-08,11:00,2027-01-08,11:05,3\n2027-01-08,11:05,2027-01-08,11:10,0\n",
    ],
)
def test_spellings_of_one_file_give_the_same_periods(text):
    labels = read_labels(text)
    assert labels.periods == [(START, START + 300), (START + 300, START + 600)]
    assert labels.labels == [3, 0]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("time,count\n1,2\n", "no label column .* pass --label-column"),
        ("when,label\n1,2\n", "pass --time-column"),
        ("time,label\n", "no row"),
        ("date,time,label\n2027-01-08,0900,1\n,0905,4\n", "line 3: its time lacks the date"),
        ("time,label\n2027-01-08 09:00,1\n2027-01-08,4\n", "line 3: its time lacks the date"),
        ("time,label\n1,2\n2\n", "line 3: 1 columns"),
        ("time,label\n1,-1\n", "line 2: label is '-1'"),
        ("time,label\n01/02/2027 10:00,1\n", "line 2: .* pass --time-format"),
        ("time,label\n1,2\n".encode("utf-16").decode(errors="replace"), "CSV UTF-8"),
        ("site,time,label\na,1,2\nb,2,3\n", "line 3: site is 'b', but 'a'"),
        ("start,end,label\n0,90000,2\n", "line 2: the period is longer than 24 hours"),
        ("start,end,label\n0,90,2\n60,120,3\n", "line 3: its period overlaps"),
        (
            "time,label\n" + "".join(f"{60 * n + 86400 * (n == 5)},1\n" for n in range(12)),
            "line 7: 1970-01-02T00:05:00 UTC is far from",
        ),
    ],
)
def test_invalid_file_names_the_cause(text, message):
    with pytest.raises(ValueError, match=message):
        read_labels(text)


def test_midnight_may_be_written_as_a_date():
    text = "time,label\n2027-01-07 22:00,1\n2027-01-07 23:00,2\n2027-01-08{},0\n"
    assert read_labels(text.format("")) == read_labels(text.format(" 00:00"))
