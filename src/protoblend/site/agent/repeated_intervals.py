"""Tells several doors, whose lines share intervals, from exports that overlap."""

import collections
import itertools
from collections.abc import Hashable, Sequence

from protoblend.csv_input import names
from protoblend.site.agent.label_table import LabelLine
from protoblend.site.labels import PeriodError

_DOOR_WORDS = names.create_word_set("door gate entrance turnstile counter camera")
# A column names no doors if it has more values than this for each line of the fullest interval.
_MAX_VALUE_RATIO = 3

# The entries and exits by the start of their interval.
_Series = dict[float, list[float]]


def refuse_repeated_intervals(
    lines: list[LabelLine], starts: list[float], column_names: Sequence[str]
) -> None:
    """Raises `PeriodError`. `column_names` are those of each line's `other_cells`."""
    groups = collections.defaultdict[tuple[bool, ...], list[int]](list)
    for index, line in enumerate(lines):
        groups[line.directions].append(index)
    for indices in groups.values():
        group_starts = [starts[index] for index in indices]
        if _has_repeated_interval([lines[index] for index in indices], group_starts, column_names):
            line_counts = collections.Counter(group_starts)
            raise PeriodError(
                max(indices, key=lambda index: (line_counts[starts[index]], index)),
                "an earlier line has the same interval. Delete the incomplete one. If it is "
                "another door's, name the doors in a column `door`, and pass --ignore-column door",
            )


def _has_repeated_interval(
    lines: list[LabelLine], starts: list[float], column_names: Sequence[str]
) -> bool:
    line_counts = collections.Counter(starts)
    min_count, max_count = min(line_counts.values()), max(line_counts.values())
    if max_count == 1:
        return False
    # Unnamed doors give every interval equally many lines, and do not always count alike.
    distinct_lines = {(start, *line.counts) for start, line in zip(starts, lines, strict=True)}
    has_passages = any(any(line.counts) for line in lines)
    if min_count == max_count and (len(distinct_lines) > len(line_counts) or not has_passages):
        return False
    indices = range(len(column_names))
    for columns in {*((index,) for index in indices), tuple(indices)} - {()}:
        doors = [tuple(line.other_cells[index] for index in columns) for line in lines]
        key_counts = collections.Counter(zip(starts, doors, strict=True))
        if len(set(key_counts.values())) > 1 or len(key_counts) == len(line_counts):
            continue
        if all(_is_door_name(column_names[index]) for index in columns):
            return False
        if len(set(doors)) <= _MAX_VALUE_RATIO * max_count and not _has_copy(lines, starts, doors):
            return False
    return True


def _is_door_name(name: str) -> bool:
    return names.is_source_name(name) or not _DOOR_WORDS.isdisjoint(names.split_name(name))


def _has_copy(lines: list[LabelLine], starts: list[float], doors: Sequence[Hashable]) -> bool:
    series = collections.defaultdict[Hashable, _Series](dict)
    for line, start, door in zip(lines, starts, doors, strict=True):
        series[door][start] = line.counts
    return any(itertools.starmap(_are_copies, itertools.combinations(series.values(), 2)))


def _are_copies(first: _Series, second: _Series) -> bool:
    """Whether both agree where they overlap, except in the last interval, which may be open."""
    start, end = max(min(first), min(second)), min(max(first), max(second))
    overlaps = [{key: x[key] for key in x if start <= key < end} for x in (first, second)]
    if end not in first or end not in second or overlaps[0] != overlaps[1]:
        return False
    # A seldom used door has one line amid another's. An export starts where the other one ends.
    is_continued = max(first) == min(second) or max(second) == min(first)
    return is_continued or any(map(any, overlaps[0].values()))
