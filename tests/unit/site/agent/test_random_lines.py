"""Seeded properties: an inserted line affects no row, and a later header is never overlooked."""

import datetime
import io
import itertools
import random

import pytest

from protoblend.runtime.csv_records import DELIMITERS
from protoblend.site.agent.rows import Row, RowReader
from tests.support.agent_rows import PipeInput

ROW_COUNT = 6
LAYOUTS = list(itertools.product(["numeric", "text", "mixed"], DELIMITERS, ["", "unix", "iso"]))


class RandomTable:
    def __init__(self, seed, name_kind, delimiter, time_kind):
        self.random = random.Random(f"{seed} {name_kind} {delimiter} {time_kind}")
        self.delimiter, self.time_kind = delimiter, time_kind
        prefixes = {"numeric": [""], "text": ["f"], "mixed": ["", "f"]}[name_kind]
        self.features = [
            f"{prefixes[index % len(prefixes)]}{index}"
            for index in range(self.random.choice([3, 4, 8, 20]))
        ]
        self.has_integers = self.random.random() < 0.5
        self.names = ["time"] * bool(time_kind) + self.features
        self.names.insert(self.random.choice([0, bool(time_kind), len(self.names)]), "label")

    def draw_cell(self, name):
        if name == "time":
            seconds = 1_800_000_000 + self.random.randrange(1000)
            date = datetime.datetime.fromtimestamp(seconds, datetime.UTC)
            return date.isoformat() if self.time_kind == "iso" else str(seconds)
        if name == "label":
            return self.random.choice(["", "0", "1", "2"])
        if self.has_integers:
            return str(self.random.randrange(len(self.features)))
        return f"{self.random.uniform(0, 9):.2f}".replace(".", ".,"[self.delimiter == ";"])

    def draw_rows(self, names):
        return [self.delimiter.join(map(self.draw_cell, names)) for _ in range(ROW_COUNT)]

    def draw_invalid_lines(self):
        """Return comments, notes and invalid rows by kind."""
        choose, join, names = self.random.choice, self.delimiter.join, self.names
        separator = choose(DELIMITERS) + choose(["", " "])
        column_list, shuffled = separator.join(names), self.random.sample(names, len(names))
        other_separator = choose(DELIMITERS.replace(self.delimiter, "")) + " "
        cells, feature = list(map(self.draw_cell, names)), choose(self.features)
        padding, missing = (len(names) - 2) * [""], choose(["", "nan", "NA"])
        words = [f"word{index}" for index in range(len(padding))]

        def replace_cells(replaced_names, text):
            pairs = zip(names, cells, strict=True)
            return join(text if name in replaced_names else cell for name, cell in pairs)

        lines = {
            "comment_with_columns": f"# {column_list}",
            "comment_with_prefix": f"# {choose(['The columns are', 'columns:'])} {column_list}",
            "comment_with_suffix": f"# {column_list}{separator}in this order",
            "comment_with_some_columns": "# " + separator.join(names[1:]),
            "comment_in_other_order": "# The columns are " + separator.join(shuffled),
            "comment_with_other_delimiter": "# " + other_separator.join(shuffled),
            "comment_with_other_time_name": "# " + column_list.replace("time", "seconds"),
            "comment_with_row": "# " + join(cells),
            "note_with_other_delimiter": other_separator.join(names),
            "note_with_suffix": join([*names, "in this order"]),
            "note": separator.join(["WARNING", choose(names)]),
            "note_of_full_width": join(["WARNING", feature, *words]),
            "padded_note": join([choose(names), "antenna replaced", *padding]),
            "padded_error": join(["ERROR", choose(names), *padding]),
            "padded_row": join([*cells, "", ""]),
            "cut_row": join(cells[: self.random.randrange(1, len(cells))]),
            "joined_rows": join(cells) + join(cells),
            "missing_value": replace_cells([feature], missing),
            "missing_features": replace_cells(self.features, missing),
            "text_value": replace_cells([feature], "overflow"),
        }
        # A label of text beside all numeric names is a header, as in `label_renamed`.
        if set(names).difference(cells, ["label"]):
            lines["text_label"] = replace_cells(["label"], "unknown")
            lines["label_suffix"] = replace_cells(["label"], choose(["3 label", "no_label"]))
        return lines

    def draw_other_headers(self):
        """Return headers of the same width that lack a feature, by kind."""
        prefix, feature = self.random.choice(["", "g"]), self.random.choice(self.features)
        new_names = {name: f"{prefix}{index + 10}7" for index, name in enumerate(self.features)}
        reversed_names = dict(zip(self.features, self.features[::-1], strict=True))
        replacements = {
            "all_renamed": new_names,
            "one_renamed": {feature: new_names[feature]},
            "repeated": {self.features[1]: self.features[0]},
            "label_renamed": reversed_names | {"label": "people"},
        }
        return {
            kind: [mapping.get(name, name) for name in self.names]
            for kind, mapping in replacements.items()
        }


def read_valid_rows(lines, stream_type=io.StringIO):
    reader = RowReader(stream_type("\n".join(lines) + "\n"))
    return [
        (dict(zip(reader.feature_names, row.features, strict=True)), row.label, row.time)
        for row in reader
        if isinstance(row, Row)
    ]


@pytest.mark.parametrize("layout", LAYOUTS, ids=str)
def test_inserted_line_affects_no_row(layout):
    for seed in range(4):
        table = RandomTable(seed, *layout)
        stream_type = table.random.choice([io.StringIO, PipeInput])
        lines = [table.delimiter.join(table.names), *table.draw_rows(table.names)]
        expected_rows = read_valid_rows(lines, stream_type)
        assert len(expected_rows) == ROW_COUNT
        for index in range(1, len(lines) + 1):
            for kind, line in table.draw_invalid_lines().items():
                changed_lines = [*lines[:index], line, *lines[index:]]
                assert read_valid_rows(changed_lines, stream_type) == expected_rows, (kind, line)


@pytest.mark.parametrize("layout", LAYOUTS, ids=str)
@pytest.mark.parametrize("marker", ["", "# "])
def test_rows_under_a_header_with_other_features_are_skipped(layout, marker):
    for seed in range(8):
        table = RandomTable(seed, *layout)
        lines = [marker + table.delimiter.join(table.names), *table.draw_rows(table.names)]
        for kind, names in table.draw_other_headers().items():
            later_lines = [marker + table.delimiter.join(names), *table.draw_rows(table.names)]
            rows = read_valid_rows(lines + later_lines + lines)
            assert rows == 2 * read_valid_rows(lines), (kind, lines[0], later_lines[0])


@pytest.mark.parametrize("layout", LAYOUTS, ids=str)
@pytest.mark.parametrize("marker", ["", "# "])
def test_rows_under_a_reordered_header_are_read_by_name(layout, marker):
    for seed in range(8):
        table = RandomTable(seed, *layout)
        lines = [table.delimiter.join(table.names), *table.draw_rows(table.names)]
        table.delimiter = table.random.choice([table.delimiter, *DELIMITERS])
        table.random.shuffle(table.names)
        later_lines = [marker + table.delimiter.join(table.names), *table.draw_rows(table.names)]
        expected_rows = read_valid_rows(lines) + read_valid_rows(later_lines)
        assert read_valid_rows(lines + later_lines) == expected_rows, later_lines
        index = table.random.randrange(1, ROW_COUNT)
        for kind, line in table.draw_invalid_lines().items():
            changed_lines = [*lines, *later_lines[:index], line, *later_lines[index:]]
            assert read_valid_rows(changed_lines) == expected_rows, (kind, changed_lines)


@pytest.mark.parametrize("layout", LAYOUTS, ids=str)
@pytest.mark.parametrize("fragment", ["", "# gain set to 1", "# gain: 1"])
def test_commented_header_may_continue_a_comment_and_precede_a_preamble(layout, fragment):
    for seed in range(8):
        table = RandomTable(seed, *layout)
        lines = ["# " + table.delimiter.join(table.names), *table.draw_rows(table.names)]
        table.random.shuffle(table.names)
        names = table.names + table.random.choice([[], ["seq"]])
        preamble = table.random.choice([0, 16, 300]) * [table.random.choice(["# gain: 3", "boot"])]
        header, rows = "# " + table.delimiter.join(names), table.draw_rows(names)
        expected_rows = read_valid_rows(lines) + read_valid_rows([header, *rows])
        later_lines = [fragment + header, *preamble, *rows]
        assert read_valid_rows(lines + later_lines) == expected_rows, (lines[0], later_lines[0])
