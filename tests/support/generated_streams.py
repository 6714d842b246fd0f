"""Sensor streams whose true rows are known, with restarts, noise and changes of layout.

`python -m tests.support.generated_streams 100000` checks that many, and prints the outcomes.
"""

import collections
import io
import logging
import random
import sys
from datetime import UTC, datetime

from protoblend.csv_input.columns import ColumnOptions
from protoblend.csv_input.records import DELIMITERS
from protoblend.csv_input.rows import Row, RowReader
from tests.support.agent_rows import PipeInput

NAME_FORMATS = ["{}", "f{}", "link {}", "24{}2.5"]
TIME_FORMATS = [None, "unix", "%Y-%m-%dT%H:%M:%SZ", "%d.%m.%Y %H:%M:%S", "%Y-%m-%d %H:%M:%S"]
HARMLESS_LINES = ["", "   ", "# recording 2", "rst:0x1 (POWERON),boot:0x13", '{"level": 30}']
WORDS = ["boot", "wifi disconn", "ok", "# gain set to ", "# gain: ", "la", "nan"]


class GeneratedStream:
    """An ordinary stream repeats its header in any order. A hostile one also changes and tears it.

    `rows` has the features by name, the label and the time of every row that was printed whole.
    One of `torn_rows` may be read too, if it has lost only cells that are not used.
    """

    def __init__(self, seed, *, is_hostile):
        self.random = generator = random.Random(f"{seed} {is_hostile}")
        self.text, self.rows, self.torn_rows, self.is_hostile = "", [], [], is_hostile
        self.name_format = generator.choice(NAME_FORMATS)
        self.features = [self.name_format.format(n) for n in range(generator.choice([2, 3, 4, 9]))]
        self.time_format = generator.choice(TIME_FORMATS)
        self.has_integers = generator.random() < 0.3
        self.names = ["label", *["time"] * bool(self.time_format), *self.features]
        self.names += generator.sample(["seq", "note", "device_id"], generator.randrange(3))
        self.draw_style()
        self.text += generator.choice(["", "", "\ufeff", "Sensor 7\n\n", "sep=;\n"])
        for run_index in range(generator.randint(1, 4)):
            if generator.random() < 0.5:
                self.names = generator.sample(self.names, len(self.names))
            if is_hostile and run_index:
                self.change_layout()
            self.text += self.format_header() + "\n"
            for _ in range(generator.randint(1, 5)):
                self.add_noise()
                line, row = self.draw_row()
                self.text += line + "\n"
                self.rows.append(row)
            if is_hostile:
                line, row = self.draw_row()
                self.last_line = generator.choice([line, self.format_header()])
                self.torn_rows.append(row)

    def draw_style(self):
        choose = self.random.choice
        self.delimiter, self.quote = choose(DELIMITERS), choose(["", "", '"'])
        self.marker, self.change_case = choose(["", "", "# ", "#"]), choose([str, str, str.upper])
        self.has_padded_header = self.random.random() < 0.25
        self.has_padded_rows = self.has_padded_header and self.random.random() < 0.7
        self.has_decimal_comma = self.delimiter == ";" and self.random.random() < 0.7

    def change_layout(self):
        generator, names = self.random, self.names
        tear = generator.random()
        if tear < 0.4:
            self.text += self.last_line[: generator.randrange(len(self.last_line) + 1)]
        elif tear < 0.5:
            self.text += generator.choice(WORDS)
        if generator.random() < 0.2:
            self.draw_style()
        for change in generator.sample(range(12), 2):
            index, name_format = generator.randrange(len(names)), generator.choice(NAME_FORMATS)
            if change == 0 and names[index] not in ("label", "people", "time"):
                names[index] = name_format.format(generator.randrange(10, 99))
            elif change == 1:
                mapping = {name: name_format.format(n + 10) for n, name in enumerate(self.features)}
                names[:] = [mapping.get(name, name) for name in names]
            elif change == 2:
                names[:] = ["people" if name == "label" else name for name in names]
            elif change == 3 and (name := generator.choice(["seq", "rssi", "note"])) not in names:
                names.insert(index, name)
            # Without the label, a header of numbers would be a valid row.
            elif change == 4 and len(names) > 2 and names[index] not in ("label", "people"):
                del names[index]

    def format_header(self):
        cells = [self.quote + self.change_case(name) + self.quote for name in self.names]
        return self.marker + self.delimiter.join(cells + [""] * self.has_padded_header)

    def draw_row(self):
        generator, cells, features, label, seconds = self.random, [], {}, None, None
        for name in self.names:
            if name in ("label", "people"):
                label = generator.choice([None, None, 0, 1, 12])
                cells.append(generator.choice(["", "", "NA"]) if label is None else str(label))
            elif name == "time":
                seconds = 1_800_000_000 + generator.randrange(10**6)
                time = datetime.fromtimestamp(seconds, UTC)
                is_unix = self.time_format == "unix"
                cells.append(str(seconds) if is_unix else time.strftime(self.time_format))
            elif name in ("seq", "note", "device_id"):
                texts = {"seq": [str(len(self.rows))], "note": ["", "ok", "door open"]}
                cells.append(generator.choice(texts.get(name, ["bus-4"])))
            else:
                value = generator.randrange(-9, 99) if self.has_integers else generator.gauss(5, 9)
                features[name] = value = round(value, 2)
                cells.append(str(value).replace(".", ".,"[self.has_decimal_comma]))
        cells = [self.quote + cell + self.quote for cell in cells]
        return self.delimiter.join(cells + [""] * self.has_padded_rows), (features, label, seconds)

    def add_noise(self):
        generator, join = self.random, self.delimiter.join
        if generator.random() > 0.2:
            return
        lines = [*HARMLESS_LINES, (len(self.names) - 1) * self.delimiter]
        if self.is_hostile:
            cells = self.draw_row()[0].split(self.delimiter)
            garbled_cells, separator = cells.copy(), generator.choice(DELIMITERS) + " "
            indices = [n for n, name in enumerate(self.names) if name in self.features] or [0]
            if self.names[index := generator.choice(indices)] in self.features:
                garbled_cells[index] = generator.choice(["ERR", "", "1 234", "(5)", "5-", "1+2j"])
                lines.append(join(garbled_cells))
            shuffled_names = generator.sample(self.names, len(self.names))
            lines += [
                "# columns: " + separator.join(self.names),
                "# The columns are " + separator.join(shuffled_names),
                "# " + separator.join([*self.names, "in this order"]),
                "# " + join(cells),
                join(["WARNING", generator.choice(self.names)]),
                join(["config", "channel", "6"]),
                join(cells[: generator.randrange(1, len(self.names))])[:-1],
                join(cells + cells),
                '"stray quote',
            ]
        self.text += generator.choice(lines) + "\n"


def check_stream(seed, *, is_hostile):
    """Return "misread", or else how much of the stream was read."""
    stream = GeneratedStream(seed, is_hostile=is_hostile)
    stream_type = stream.random.choice([io.StringIO, PipeInput])
    saved_names = stream.random.choice([(), stream.features])
    rows, outcome = [], "complete"
    try:
        reader = RowReader(stream_type(stream.text), ColumnOptions(), saved_names=saved_names)
        for row in reader:
            if isinstance(row, Row):
                features = dict(zip(reader.feature_names, row.features.tolist(), strict=True))
                rows.append((features, row.label, row.time and row.time.seconds))
    except ValueError:
        outcome = "refused"
    true_rows, torn_rows = (
        [({name: row[0].get(name) for name in stream.features}, *row[1:]) for row in items]
        for items in (stream.rows, stream.torn_rows)
    )
    rows, true_rows = (
        [row for row in rows if row in true_rows or row not in torn_rows],
        iter(true_rows),
    )
    # `in` consumes the iterator, so this requires a subsequence.
    if not all(row in true_rows for row in rows):
        return "misread"
    if outcome == "complete" and len(rows) < len(stream.rows):
        return "skipped rows" if reader.invalid_row_count else "misread"
    return outcome


if __name__ == "__main__":
    logging.disable()
    outcomes = collections.Counter()
    for seed in range(int(sys.argv[1])):
        is_hostile = seed % 5 > 0
        outcomes[is_hostile, outcome := check_stream(seed, is_hostile=is_hostile)] += 1
        if outcome == "misread" or not (is_hostile or outcome == "complete"):
            print(seed, outcome, repr(GeneratedStream(seed, is_hostile=is_hostile).text))
    for (is_hostile, outcome), count in sorted(outcomes.items()):
        print("hostile" if is_hostile else "ordinary", outcome, count)
