import io

import pytest

from protoblend.site.agent.columns import ColumnOptions
from protoblend.site.agent.label_file import read_label_file
from protoblend.site.agent.rows import Row, RowReader
from tests.support.agent_rows import PipeInput


@pytest.mark.parametrize("stream_type", [io.StringIO, PipeInput])
@pytest.mark.parametrize(
    ("header", "line", "torn_line"),
    [
        ("label,a", "3,22.45", "3,2"),
        ("label,a", "3,22", "3,2"),
        ("label,a", "3,2.245e+01", "3,2.245"),
        ("a,label", "0.5,12", "0.5,1"),
        ("label,a,time", "3,0.5,1800000000", "3,0.5,18000"),
    ],
)
def test_torn_last_line_is_invalid(stream_type, header, line, torn_line):
    text = f"{header}\n" + 8 * f"{line}\n"
    assert "ends within this line" in list(RowReader(stream_type(text + torn_line)))[-1].message
    for complete_line in line, f"{torn_line}\n":
        assert isinstance(list(RowReader(stream_type(text + complete_line)))[-1], Row)


def test_label_file_that_ends_within_a_label_is_refused():
    def read_labels(text):
        return read_label_file(io.StringIO(text), ColumnOptions(), 900).labels.labels

    with pytest.raises(ValueError, match="line 3: the input ends within this line"):
        read_labels("time,label\n60,11\n120,1")
    assert read_labels("time,label\n60,11\n120,1\n") == [11, 1]
    assert read_labels("time,label\n60,3\n120,1") == [3, 1]
