"""Converts the records in which versions 0.3.0 and 0.3.1 kept imported labels."""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.labels import NO_LABEL, Coverage, find_periods
from protoblend.site.state.label_table import ENTRY_DTYPE, UNKNOWN_LABEL, LabelTable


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
        table = table.append_entries(name, np.array(spans, ENTRY_DTYPE))
        entries = np.empty(len(times), ENTRY_DTYPE)
        entries["start"], entries["end"] = times, np.nextafter(times, np.inf)
        entries["label"], entries["rank"] = samples["label"][indices], rank
        entries["is_presumed"] = is_presumed
        table = table.append_entries(name, entries[candidates[name]])
    return table


def upgrade_layers(table: LabelTable, hours: list[list[Layer]]) -> LabelTable:
    """Append the layers of version 0.3.1 to `table`. A source's periods are disjoint."""
    sources = defaultdict[str | None, list[tuple[float, float, int, int, bool]]](list)
    for layers in hours:
        for rank, (source, periods, is_released) in enumerate(layers, 1):
            for start, end, label in periods:
                # The period of a single row holds the label of a sample of version 0.3.0.
                is_derived = label == NO_LABEL or end == math.nextafter(start, math.inf)
                label = UNKNOWN_LABEL if label == NO_LABEL else label
                sources[source].append((start, end, label, rank, is_released and is_derived))
    for source, entries in sources.items():
        table = table.append_entries(source, np.array(sorted(entries), ENTRY_DTYPE))
    return table
