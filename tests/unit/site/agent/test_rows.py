import pytest

from protoblend.site.agent.rows import InvalidRow, RowReader


def parse_rows(text):
    return [
        row if isinstance(row, InvalidRow) else (row.number, row.features.tolist(), *row[2:])
        for row in RowReader(text.splitlines(keepends=True))
    ]


@pytest.mark.parametrize(
    "text",
    [
        "time,a,b,label\n60,0.5,-2,3\n120,1,4,\n",
        "Time, A, B, Label\r\n60, 0.5, -2, 3.0\r\n\r\n120, 1, 4",
        "time;a;b;label\n60;0,5;-2;3\n;;;\n120;1;4;\n",
        "\nlabel\ttime\ta\tb\n3\t60\t5e-1\t-2\n\t120\t1\t4\n",
        '"time","a","b","label",,\n"60","0.5","-2","3",,\n"120","1","4","",,\n',
        "time,a,b,label\n1970-01-01 00:01:00,0.5,-2,3\n1970-01-01T01:02:00+01:00,1,4,\n",
    ],
)
def test_spellings_of_one_file_give_the_same_rows(text):
    assert parse_rows(text) == [(1, [0.5, -2], 3, 60), (2, [1, 4], None, 120)]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("21,1,2,0", "label is '21'; expected 0 to 20"),
        ("1.5,1,2,0", "label is '1.5'; expected 0 to 20"),
        ("1,nan,2,0", "a is 'nan'; expected a finite float32"),
        ("1,1,1e39,0", "b is '1e39'; expected a finite float32"),
        ("1,1", "b is ''; expected a finite float32"),
        ('1,"1,2,0', "a is '1,2,0'; expected a finite float32"),
        ("1,1,2,0,7", "5 columns; the header has 4"),
        ("1,1,2,1800000000000", "time is '1800000000000'; expected Unix seconds"),
        ("1,1,2,01/02/2027", "time is '01/02/2027'; expected Unix seconds or ISO 8601"),
    ],
)
def test_invalid_row_names_its_line_and_spares_the_next(line, message):
    invalid_row, next_row = parse_rows(f"label,a,b,time\n\n{line}\n4,1,2,0\n")
    assert invalid_row.message.startswith(f"line 3: {message}")
    assert next_row == (2, [1, 2], 4, 0)


@pytest.mark.parametrize("header", ["", "1,0.5,2", "people,a", "label", "label,a,a", ",label,a"])
def test_invalid_header_is_refused(header):
    with pytest.raises(ValueError, match="expected a header that names each column once"):
        parse_rows(header + "\n")
