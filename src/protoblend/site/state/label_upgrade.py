"""Converts the records in which versions 0.3.0 to 0.4.0 kept imported labels."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.label_requests import PERIOD_SECONDS
from protoblend.site.labels import NO_LABEL, Coverage, find_periods
from protoblend.site.state.label_table import STATEMENT_DTYPE, UNKNOWN_LABEL, LabelTable, Statements

_BATCH_PREFIX, _HOUR_PREFIX = "label_batch_", "label_hour_"
# An entry of version 0.4.0 has all fields of a statement but the last.
_ENTRY_NAMES = ["start", "end", "label", "rank", "is_presumed"]
_ENTRY_DTYPE = np.dtype([(name, STATEMENT_DTYPE[name]) for name in _ENTRY_NAMES])


class ReleasedSource(msgspec.Struct, frozen=True):
    """What version 0.3.0 stored of a source."""

    coverage: Coverage = []
    latest_span: tuple[float, float] = (math.inf, -math.inf)


class Layer(NamedTuple):
    """The labels of a source in one hour, in version 0.3.1. A later layer has a higher rank."""

    source: str | None
    # The start, the end and the label, which is `NO_LABEL` if it is unknown.
    periods: list[tuple[float, float, Annotated[int, msgspec.Meta(ge=NO_LABEL, lt=CLASS_COUNT)]]]
    # Whether the source labelled these times with version 0.3.0.
    is_released: bool = False


class _Batch(msgspec.Struct, frozen=True, array_like=True):
    """What one import has changed in version 0.4.0. Each entry spans some recorded rows."""

    source: str | None
    content: bytes


def upgrade_records(
    values: Mapping[str, bytes],
    table: LabelTable,
    samples: NDArray[np.void],
    requested_starts: Sequence[float],
) -> LabelTable:
    """Add the labels in the records `values` of earlier versions to `table`."""
    decode = msgspec.msgpack.decode
    if "label_sources" in values:
        # Version 0.3.0 also stored a source that is no string.
        sources = decode(values["label_sources"], type=dict[Any, ReleasedSource])
        return upgrade_sources({str(name): source for name, source in sources.items()}, samples)
    names = sorted((name for name in values if name.startswith(_BATCH_PREFIX)), key=_get_serial)
    batches = [decode(values[name], type=_Batch) for name in names]
    table = _upgrade_batches(table, batches, requested_starts)
    hours = [content for name, content in values.items() if name.startswith(_HOUR_PREFIX)]
    return _upgrade_layers(table, [decode(content, type=list[Layer]) for content in hours])


def upgrade_sources(sources: Mapping[str, ReleasedSource], samples: NDArray[np.void]) -> LabelTable:
    """Derive the labels of version 0.3.0 from `samples`. `sources` has the latest import last.

    That order holds only within a source's latest span. So a sample may have its label from any
    source that covers it, back to the last one whose latest span does.
    """
    table = LabelTable(latest_spans={name: item.latest_span for name, item in sources.items()})
    times, indices = np.unique(samples["time"], return_index=True)
    is_unexplained, candidates = np.ones(len(times), bool), dict[str, NDArray[np.bool_]]()
    for name, source in reversed([*sources.items()]):
        candidates[name] = is_unexplained & (find_periods(source.coverage, times) >= 0)
        is_unexplained &= ~candidates[name] | (find_periods([source.latest_span], times) < 0)
    is_presumed = np.sum([*candidates.values()], axis=0) > 1
    for rank, (name, source) in enumerate(sources.items(), 1):
        spans = [(start, end, UNKNOWN_LABEL, rank, True) for start, end in source.coverage]
        entries = np.zeros(len(times), STATEMENT_DTYPE)
        entries["start"], entries["end"] = times, np.nextafter(times, np.inf)
        entries["label"], entries["rank"] = samples["label"][indices], rank
        entries["is_presumed"] = is_presumed
        layers = _create_statements(spans), entries[candidates[name]]
        table = table.overwrite_statements(name, layers)
    return table


def _upgrade_layers(table: LabelTable, hours: list[list[Layer]]) -> LabelTable:
    """Add the layers of version 0.3.1 to `table`. A source's periods are disjoint."""
    sources = defaultdict[str | None, list[tuple[float, float, int, int, bool]]](list)
    for layers in hours:
        for rank, (source, periods, is_released) in enumerate(layers, 1):
            for start, end, label in periods:
                # The period of a single row holds the label of a sample of version 0.3.0.
                is_derived = label == NO_LABEL or end == math.nextafter(start, math.inf)
                label = UNKNOWN_LABEL if label == NO_LABEL else label
                sources[source].append((start, end, label, rank, is_released and is_derived))
    for source, entries in sources.items():
        table = table.overwrite_statements(source, [_create_statements(sorted(entries))])
    # The spans are in the order of their sources' first imports, and may end after every layer.
    start = max((entry[1] for entries in sources.values() for entry in entries), default=math.inf)
    for rank, (source, (_, end)) in enumerate(table.latest_spans.items(), table.max_rank + 1):
        if end > start:
            reservation = _create_statements([(start, end, NO_LABEL, rank, True)])
            table = table.overwrite_statements(source, [reservation])
    return table


def _upgrade_batches(
    table: LabelTable, batches: list[_Batch], requested_starts: Sequence[float]
) -> LabelTable:
    requests = [(start, start + PERIOD_SECONDS) for start in sorted(requested_starts)]
    sources = defaultdict[str | None, list[Statements]](list)
    # By source: the rank of its last batch, and the latest row that is known to precede that.
    last_imports, row_time = dict[str | None, tuple[int, float]](), -math.inf
    for batch in batches:
        layer = _create_statements(np.frombuffer(batch.content, _ENTRY_DTYPE))
        layer["is_answer"] = find_periods(requests, layer["start"]) >= 0
        layer["is_answer"] &= layer["end"] - layer["start"] <= PERIOD_SECONDS
        sources[batch.source].append(layer)
        row_time = layer["end"].max(initial=row_time)
        last_imports[batch.source] = layer["rank"].max(initial=0), row_time
    for source, (rank, start) in last_imports.items():
        if (
            source
            and source in table.latest_spans
            and (end := table.latest_spans[source][1]) > start
        ):
            # The import reached beyond the recorded rows, so a repeat of that part is not new.
            sources[source].append(_create_statements([(start, end, NO_LABEL, rank, True)]))
        table = table.overwrite_statements(source, sources[source])
    return table


def _create_statements(entries: Sequence[tuple[Any, ...]] | NDArray[np.void]) -> Statements:
    statements = np.zeros(len(entries), STATEMENT_DTYPE)
    statements[_ENTRY_NAMES] = np.array(entries, _ENTRY_DTYPE)
    return statements


def _get_serial(name: str) -> int:
    return int(name.removeprefix(_BATCH_PREFIX))
