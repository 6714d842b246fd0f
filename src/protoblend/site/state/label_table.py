"""What each source has stated: a count for a period, with a rank. No I/O, and no recorded rows.

A source has at most one statement for a time. Of several sources' statements, the one with the
highest rank holds. See journal/label-statements.md.
"""

import hashlib
import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Literal, Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, Floats
from protoblend.site.label_requests import PERIOD_SECONDS
from protoblend.site.labels import NO_LABEL, LabelPeriods, convert_periods, find_periods

# The source gave a label with version 0.3.0, which did not store it.
UNKNOWN_LABEL = -2
# A presumed statement was derived from the state of an earlier version, so the source's next import
# may repeat it or change it. With `NO_LABEL`, it only reserves a rank. An answer to a label request
# is not taken back by a gap in a later import.
_VALUE_FIELDS = [("label", "i1"), ("rank", "<i4"), ("is_presumed", "?"), ("is_answer", "?")]
_VALUE_NAMES = [name for name, _ in _VALUE_FIELDS]
STATEMENT_DTYPE = np.dtype([("start", "<f8"), ("end", "<f8"), *_VALUE_FIELDS])
_NO_STATEMENTS = np.empty(0, STATEMENT_DTYPE)
# A new version of a shorter import may have only its first time in common with the previous one.
_MIN_LONG_IMPORT_SIZE = 10
_MAX_RANK = 1 << 30

# An array of `STATEMENT_DTYPE`. Its periods are disjoint and ascending, and exclude their ends.
Statements = NDArray[np.void]
# An array with `_VALUE_FIELDS`, and one element for each of some times.
StatedValues = NDArray[np.void]


class StatementChunk(msgspec.Struct, frozen=True, array_like=True):
    """A source's statements that start in one hour. An import rewrites only the changed chunks."""

    source: str | None
    content: bytes
    format_version: Literal[1] = 1


@dataclass(frozen=True, eq=False)
class LabelTable:
    """Immutable. The statements without a source are never taken back."""

    statements: Mapping[str | None, Statements] = field(default_factory=dict)
    # The span of each source's latest import.
    latest_spans: Mapping[str, tuple[float, float]] = field(default_factory=dict)
    # No statement has a higher rank.
    max_rank: int = 0

    @classmethod
    def from_chunks(cls, chunks: Iterable[StatementChunk]) -> Self:
        """Raises `ValueError`."""
        contents = dict[str | None, bytearray]()
        for chunk in chunks:
            contents.setdefault(chunk.source, bytearray()).extend(chunk.content)
        table = cls()
        for source, content in contents.items():
            statements = np.frombuffer(content, STATEMENT_DTYPE)
            table = table.overwrite_statements(source, [statements[statements["start"].argsort()]])
        return table

    @cached_property
    def chunks(self) -> dict[str, bytes]:
        """Each `StatementChunk` in MessagePack, by a hash of it."""
        contents = (
            msgspec.msgpack.encode(StatementChunk(source, part.tobytes()))
            for source, items in self.statements.items()
            for part in np.split(items, np.flatnonzero(np.diff(items["start"] // 3600)) + 1)
        )
        return {hashlib.sha256(content).hexdigest()[:16]: content for content in contents}

    def find_labels(self, times: Floats) -> StatedValues:
        """Return the statement that holds for each of the ascending `times`."""
        result = _find_values(_NO_STATEMENTS, times)
        for statements in self.statements.values():
            span = _find_span(statements, times)
            values = _find_values(statements, times[span])
            is_higher = (values["label"] != NO_LABEL) & (values["rank"] > result["rank"][span])
            result[span][is_higher] = values[is_higher]
        return result

    def find_stated_periods(self, periods: Floats) -> Booleans:
        """Mark the `periods` that overlap a statement."""
        is_stated = np.zeros(len(periods), bool)
        for items in self.statements.values():
            first_indices = items["end"].searchsorted(periods[:, 0], "right")
            is_stated |= first_indices < items["start"].searchsorted(periods[:, 1])
        return is_stated

    def add_import(
        self,
        labels: LabelPeriods,
        week_start: float = -math.inf,
        requested_starts: Sequence[float] = (),
    ) -> Self:
        """State `labels`, and take back what they replace of their source's earlier statements.

        A repeated label keeps its rank, unless it has no source or replaces its source's labels.
        `week_start` limits `replaces_source`. Raises `ValueError`.
        """
        values = self._compute_values(labels, week_start, requested_starts)
        table = self._set_values(labels.source, *values)
        if labels.source is not None and labels.periods:
            span = labels.periods[0][0], labels.periods[-1][1]
            table = replace(table, latest_spans={**self.latest_spans, labels.source: span})
        return table

    def list_imports(self, min_rank: int, times: Floats) -> Iterator[LabelPeriods]:
        """Yield imports that repeat the statements from `min_rank` on, and those for `times`."""
        imports = []
        for source, items in self.statements.items():
            has_time = times.searchsorted(items["start"]) < times.searchsorted(items["end"])
            items = items[(has_time | (items["rank"] >= min_rank)) & (items["label"] >= 0)]
            imports += [(source, items[items["rank"] == rank]) for rank in np.unique(items["rank"])]
        for source, items in sorted(imports, key=lambda pair: pair[1]["rank"][0]):
            periods, labels = items[["start", "end"]].tolist(), items["label"].tolist()
            yield LabelPeriods(periods, labels, source, clears_gaps=False)

    def add_direct_labels(self, times: Floats, labels: ArrayLike) -> Self:
        """State the labels that `add_samples` has given to the rows at the ascending `times`."""
        statements = np.zeros(len(times), STATEMENT_DTYPE)
        statements["start"], statements["end"] = times, np.nextafter(times, np.inf)
        statements["label"], statements["rank"] = labels, self.max_rank + 1
        return self.overwrite_statements(None, [statements])

    def overwrite_statements(self, source: str | None, layers: Iterable[Statements]) -> Self:
        """Give `source` the statements of each of `layers` in turn. Raises `ValueError`."""
        layers = [self.statements.get(source, _NO_STATEMENTS), *layers]
        bounds = _list_bounds(layers)
        values = _find_values(_NO_STATEMENTS, bounds)
        for layer in filter(len, layers):
            if not UNKNOWN_LABEL <= layer["label"].min() <= layer["label"].max() < CLASS_COUNT:
                raise ValueError(f"source {source!r} has stated an invalid label")
            if layer["rank"].max() > _MAX_RANK:
                raise ValueError(f"source {source!r} has a rank above {_MAX_RANK}")
            span = _find_span(layer, bounds)
            indices = _find_statements(layer, bounds[span])
            values[span][indices >= 0] = layer[_VALUE_NAMES][indices[indices >= 0]]
        return self._set_values(source, bounds, values)

    def select_periods(self, periods: Floats) -> Self:
        """Forget what was stated about all other times. The last of `periods` has no end."""
        table = self
        for source, statements in self.statements.items():
            if (find_periods(periods, statements["start"][:1]) == len(periods) - 1).all():
                continue
            bounds = _list_bounds([statements], periods)
            values = _find_values(statements, bounds)
            values[find_periods(periods, bounds) < 0] = NO_LABEL, 0, False, False
            table = table._set_values(source, bounds, values)
        spans = {name: span for name, span in self.latest_spans.items() if name in table.statements}
        return replace(table, latest_spans=spans)

    def convert_times(self, convert: Callable[[Floats], Floats]) -> Self:
        """Return the table in which each bound is replaced by its result of `convert`."""
        table = replace(self, statements={}, latest_spans={})
        for source, statements in self.statements.items():
            items = statements.copy()
            items["start"], items["end"] = convert(items["start"]), convert(items["end"])
            # The period of a single row must stay longer than 0.
            is_point = statements["end"] == np.nextafter(statements["start"], np.inf)
            items["end"][is_point] = np.nextafter(items["start"][is_point], np.inf)
            items = items[items["start"] < items["end"]]
            table = table.overwrite_statements(source, [items[items["start"].argsort()]])
        spans = {name: convert(np.array(span)).tolist() for name, span in self.latest_spans.items()}
        return replace(table, latest_spans={name: tuple(span) for name, span in spans.items()})

    def _compute_values(
        self, labels: LabelPeriods, week_start: float, requested_starts: Sequence[float]
    ) -> tuple[Floats, StatedValues]:
        """Return what the source of `labels` states after them, as the input of `_set_values`."""
        source, periods = labels.source, convert_periods(labels.periods)
        is_answer = _find_answers(periods, () if labels.has_open_ends else requested_starts)
        if 2 * is_answer.sum() >= len(periods) > 0:
            # A file of answers is no new version of the earlier answers that had the same path.
            labels, is_answer[:] = msgspec.structs.replace(labels, clears_gaps=False), True
        cleared = convert_periods(labels.list_cleared_periods(week_start))
        # Nothing changes between two adjacent bounds.
        bounds = _list_bounds(self.statements.values(), periods, cleared)
        indices, earlier = (
            find_periods(periods, bounds),
            self.statements.get(source, _NO_STATEMENTS),
        )
        old, new = _find_values(earlier, bounds), _find_values(_NO_STATEMENTS, bounds)
        line_labels = np.array([*labels.labels, NO_LABEL], np.int8)
        new["label"], new["rank"] = line_labels[indices], self.max_rank + 1
        new["is_answer"] = np.append(is_answer, False)[indices]
        is_labelled, is_cleared = new["label"] != NO_LABEL, find_periods(cleared, bounds) >= 0
        is_repeat = (new["label"] == old["label"]) & ~old["is_presumed"]
        if source is None or labels.replaces_source:
            is_repeat &= old["rank"] == self.find_labels(bounds)["rank"]
        else:
            is_cleared &= (indices >= 0) | ~old["is_answer"]
            is_removed = is_cleared & (indices < 0) & (old["label"] != NO_LABEL)
            self._validate_start(source, periods, bounds[is_removed])
            # A line is an edit if any of its known labels changes. Otherwise it may be a repeat.
            is_edit = ~is_repeat & ~old["is_presumed"] & (old["label"] != NO_LABEL)
            is_repeat |= old["is_presumed"] & ~np.isin(indices, indices[is_edit])
            if labels.has_open_ends and len(earlier):
                # An unchanged line is not new either if a later next line makes it hold longer.
                first = _find_values(earlier, np.append(periods[:, 0], np.inf))[indices]
                is_longer = (old["label"] == NO_LABEL) & (first["label"] == new["label"])
                new["rank"][is_longer] = first["rank"][is_longer]
        new["rank"][is_repeat] = old["rank"][is_repeat]
        new["is_answer"] |= is_repeat & old["is_answer"]
        is_kept = ~is_labelled & ~(is_cleared & (source is not None))
        new[is_kept] = old[is_kept]
        return bounds, new

    def _set_values(self, source: str | None, bounds: Floats, values: StatedValues) -> Self:
        """Each of `values` holds until the next of `bounds`. The last one is no statement."""
        is_first = np.ones(len(values), bool)
        is_first[1:] = values[1:] != values[:-1]
        bounds, values = bounds[is_first], values[is_first][:-1]
        items = np.empty(len(values), STATEMENT_DTYPE)
        items["start"], items["end"], items[_VALUE_NAMES] = bounds[:-1], bounds[1:], values
        items = items[(items["label"] != NO_LABEL) | items["is_presumed"]]
        statements = {**self.statements, source: items}
        if not len(items):
            del statements[source]
        max_rank = int(items["rank"].max(initial=self.max_rank))
        return replace(self, statements=statements, max_rank=max_rank)

    def _validate_start(self, source: str, periods: Floats, removed_times: Floats) -> None:
        """One time that is too early must not remove the labels of earlier imports."""
        if len(periods) < 2:
            return
        start, gap_end = periods[:2, 0]
        latest_start, latest_end = self.latest_spans.get(source, (math.inf, -math.inf))
        is_new_version = latest_start <= start and gap_end < latest_end
        is_new_version |= latest_start == start and len(periods) < _MIN_LONG_IMPORT_SIZE
        if not is_new_version and (removed_times < gap_end).any():
            raise ValueError(
                f"the earliest label is {(gap_end - start) / 3600:,.1f} hours before the next, so "
                "the labels that earlier imports gave between them would be removed. Correct its "
                "time, import it by itself, or replace all earlier labels (--replace)"
            )


def _find_answers(periods: Floats, requested_starts: Sequence[float]) -> Booleans:
    """Mark the `periods` whose bounds are both within half a period of one request's."""
    is_answer = np.zeros(len(periods), bool)
    for start in requested_starts:
        tolerance = PERIOD_SECONDS / 2
        near = slice(*periods[:, 0].searchsorted([start - tolerance, start + tolerance]))
        is_answer[near] |= np.abs(periods[near, 1] - start - PERIOD_SECONDS) < tolerance
    return is_answer


def _list_bounds(layers: Iterable[Statements], *periods: Floats) -> Floats:
    columns = [np.array([np.inf])]
    pairs = [(layer["start"], layer["end"]) for layer in layers]
    for starts, ends in pairs + [(array[:, 0], array[:, 1]) for array in periods]:
        columns += starts, ends[ends != np.append(starts[1:], np.inf)]
    return np.unique(np.concatenate(columns))


def _find_span(statements: Statements, times: Floats) -> slice:
    return slice(*times.searchsorted([statements["start"][0], statements["end"][-1]]))


def _find_statements(statements: Statements, times: Floats) -> NDArray[np.intp]:
    """Return the index of the statement for each of `times`, or -1."""
    indices = statements["start"].searchsorted(times, "right") - 1
    return np.where(times < np.append(statements["end"], -np.inf)[indices], indices, -1)


def _find_values(statements: Statements, times: Floats) -> StatedValues:
    values = np.zeros(len(statements) + 1, _VALUE_FIELDS)
    values[:-1], values["label"][-1] = statements[_VALUE_NAMES], NO_LABEL
    return values[_find_statements(statements, times)]
