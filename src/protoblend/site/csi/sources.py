"""Separates the sources that a capture does not name, such as two antennas of one transmitter.

People change a channel continuously, whereas it jumps between the packets of two sources. So the
packets of a step are clustered by their shapes, and each cluster continues the source whose last
packet it can have moved from. Motion that starts or stops also separates clusters, because their
scales differ. The moving side alone decides such a transition. See journal/csi-sources.md.
"""

import functools
from collections.abc import Iterator
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from protoblend.site.csi.binning import MIN_STEP_PACKET_COUNT, Floats, Streams

# Adjacent subcarriers are averaged into this many groups, which lowers the noise.
_GROUP_COUNT = 16
# A packet's radius is the distance to its neighbour of this rank. All distances are squared.
_NEIGHBOUR_RANK = MIN_STEP_PACKET_COUNT - 1
# Smaller distances are rounding errors.
_MIN_RADIUS = 1e-8
# Two packets share a cluster if their distance is within this multiple of both radii.
_MAX_RADIUS_RATIO = 4
# Across a gap, a source moves at most this multiple of what it moves in as much time beside it.
_MAX_GAP_RATIO = 4
# A cluster that is shorter than the gap gets up to this factor more.
_MAX_EXTRAPOLATION = 4
# The faster side of a gap counts up to this multiple of the slower, since damage resembles speed.
_MAX_ACCELERATION = 10
# The time beside a gap in which the speeds of its sides are compared, and motion is recognized.
_ENDPOINT_SECONDS = 0.4
# A gap is a transition if the distance that is covered in that time differs by this factor.
_MIN_TRANSITION_RATIO = 4
# The distance across a transition is at most this multiple of the range of its motion.
_MAX_RANGE_RATIO = 2
# Echoes have short delays, so motion gives adjacent subcarriers at least this correlation.
_MIN_SUBCARRIER_CORRELATION = 0.4
# In slow motion, consecutive packets are within this share of the mean distance of all pairs.
_MAX_CONSECUTIVE_SHARE = 0.45
# Faster motion must last this long without an interruption.
_MIN_ALIASED_SECONDS = 0.6
# An outlier's radius exceeds this multiple of those of a packet shortly before it, and after it.
_MAX_OUTLIER_RATIO, _OUTLIER_LAGS = 8, np.array([[-3, -2, -1], [1, 2, 3]])[..., None]
# Bounds the memory.
_MAX_SOURCE_COUNT = 8

Indices = NDArray[np.intp]
Times = NDArray[np.float64]


class _Endpoint(NamedTuple):
    """The first or the last packet of a cluster."""

    time: float
    # For each of the cluster's packets, starting with this one.
    intervals_seconds: Times
    distances: Floats

    @classmethod
    def from_packets(cls, times: Times, distances: Floats, indices: Indices) -> Self:
        """`indices` starts with the endpoint's packet."""
        time = times[indices[0]]
        return cls(time, abs(times[indices] - time), distances[indices[0], indices])

    def is_faster(self, other: Self) -> bool:
        return self._compute_extent() > _MIN_TRANSITION_RATIO * other._compute_extent()

    def _compute_extent(self) -> float:
        count = int(self.intervals_seconds.searchsorted(_ENDPOINT_SECONDS))
        return float(self.distances[: max(count, MIN_STEP_PACKET_COUNT)].max())

    def compute_max_distance(self, gap_seconds: float) -> float:
        count = max(int(self.intervals_seconds.searchsorted(gap_seconds)), _NEIGHBOUR_RANK) + 1
        span_seconds = self.intervals_seconds[:count][-1]
        factor = min(max(gap_seconds / span_seconds, 1), _MAX_EXTRAPOLATION)
        return float(_MAX_GAP_RATIO * factor * self.distances[:count].max())


class _Source(NamedTuple):
    end: _Endpoint
    # `[stream, 1, subcarrier]`: those of the last packet.
    amplitudes: Floats


class SourceTracker:
    """Numbers the sources of one link."""

    def __init__(self) -> None:
        self._sources: dict[int, _Source] = {}
        self._next_id = 0

    def group_packets(self, streams: Streams) -> dict[int, Indices]:
        """Return the indices of one step's packets by source. Outliers belong to none."""
        times, packet_count = streams.times, len(streams.times)
        amplitudes = [streams.amplitudes, *(x.amplitudes for x in self._sources.values())]
        distances = _compute_distances(np.concatenate(amplitudes, axis=1), streams)
        # By source: the index of its last packet in `distances`.
        last_indices = {key: packet_count + index for index, key in enumerate(self._sources)}
        groups: dict[int, Indices] = {}
        clusters = list(_find_clusters(streams, distances[:packet_count, :packet_count]))
        starts = [x[0] for x in clusters if len(x) >= MIN_STEP_PACKET_COUNT]
        for cluster in clusters:
            first, last = cluster[0], cluster[-1]
            start = _Endpoint.from_packets(times, distances, cluster)
            # Of the clusters that overlap in time, only the nearest can continue a source.
            rivals = [index for index in starts if first < index < last]
            candidates = {
                key: distances[first, index]
                for key, index in last_indices.items()
                if all(distances[first, index] <= distances[x, index] for x in rivals)
            }
            key = self._find_source(start, candidates)
            if key is None:
                if len(cluster) < MIN_STEP_PACKET_COUNT:
                    continue
                is_motion = _detect_motion(streams, distances, cluster)
                candidates = {key: distances[first, index] for key, index in last_indices.items()}
                key = self._find_transition(start, candidates, is_motion=is_motion)
                if key is not None and not is_motion and start.is_faster(self._sources[key].end):
                    # This may be too little of a movement to tell, which the next step continues.
                    if start.time - self._sources[key].end.time < _MIN_ALIASED_SECONDS:
                        continue
                    key = None
            if key is None:
                key, self._next_id = self._next_id, self._next_id + 1
            groups[key] = np.union1d(groups[key], cluster) if key in groups else cluster
            if len(members := groups[key][::-1]) >= MIN_STEP_PACKET_COUNT:
                end, last = _Endpoint.from_packets(times, distances, members), members[0]
                self._sources[key] = _Source(end, streams.amplitudes[:, last : last + 1].copy())
                last_indices[key] = last
        while len(self._sources) > _MAX_SOURCE_COUNT:
            del self._sources[min(self._sources, key=lambda x: self._sources[x].end.time)]
        return {key: indices for key, indices in groups.items() if key in self._sources}

    def _find_source(self, start: _Endpoint, distances: dict[int, float]) -> int | None:
        """Return the latest source if it can have moved to `start`, or else the nearest such."""
        is_small = len(start.distances) < MIN_STEP_PACKET_COUNT
        keys = sorted(distances, key=distances.__getitem__)[: 1 if is_small else None]
        keys = [key for key in keys if self._sources[key].end.time < start.time]
        if len(keys) > 1:
            keys.insert(0, max(keys, key=lambda key: self._sources[key].end.time))
        for key in keys:
            end = self._sources[key].end
            gap_seconds = start.time - end.time
            limits = [
                x.compute_max_distance(gap_seconds) for x in (end, end if is_small else start)
            ]
            if distances[key] <= min(max(limits), _MAX_ACCELERATION * min(limits)):
                return key
        return None

    def _find_transition(
        self, start: _Endpoint, distances: dict[int, float], *, is_motion: bool
    ) -> int | None:
        """Return the nearest source that the moving side of the gap to `start` can explain."""
        for key in sorted(distances, key=distances.__getitem__):
            end = self._sources[key].end
            moving = end if end.is_faster(start) else start
            limit = moving.compute_max_distance(start.time - end.time)
            if moving is end or start.is_faster(end):
                limit = max(limit, _MAX_RANGE_RATIO * float(moving.distances.max()))
            elif not is_motion or end.time > start.time:
                continue
            if distances[key] <= limit:
                return key
        return None


def _detect_motion(streams: Streams, distances: Floats, cluster: Indices) -> bool:
    """Return whether the packets of `cluster` differ as by motion, and not as by damage.

    Motion is smooth over the subcarriers. It is also smooth over time, or else too fast for the
    packet rate, but then outlasts a run of damaged packets.
    """
    if len(cluster) < MIN_STEP_PACKET_COUNT:
        return False
    shapes = streams.amplitudes[:, cluster].swapaxes(0, 1)[:, streams.is_used]
    gains = shapes.sum(axis=1, keepdims=True)
    shapes /= np.where(gains > 0, gains, np.inf)
    shapes -= shapes.mean(axis=0)
    covariance = np.vdot(shapes[:, 1:], shapes[:, :-1])
    if covariance <= _MIN_SUBCARRIER_CORRELATION * np.vdot(shapes, shapes):
        return False
    # A second source may send every other packet.
    times = streams.times[cluster]
    runs = np.split(times, np.flatnonzero(np.diff(cluster) > 2) + 1)
    if any(run[-1] - run[0] >= _MIN_ALIASED_SECONDS for run in runs):
        return True
    indices = cluster[times < times[0] + _ENDPOINT_SECONDS]
    if (count := len(indices)) < MIN_STEP_PACKET_COUNT:
        return False
    pairs = distances[np.ix_(indices, indices)]
    mean_distance = pairs.sum() / (count * (count - 1))
    return bool(pairs.diagonal(1).mean() < _MAX_CONSECUTIVE_SHARE * mean_distance)


@functools.cache
def _create_group_matrix(subcarrier_count: int) -> Floats:
    groups = np.arange(subcarrier_count) * _GROUP_COUNT // subcarrier_count
    return np.eye(_GROUP_COUNT, dtype=np.float32)[groups]


def _compute_distances(amplitudes: Floats, streams: Streams) -> Floats:
    """Return `[packet, packet]`.

    The bands of an antenna pair are divided by one gain, so that a narrower frame is far away.
    """
    _, packet_count, subcarrier_count = amplitudes.shape
    sums = amplitudes @ (_create_group_matrix(subcarrier_count) * streams.is_used[..., None])
    points = sums.swapaxes(0, 1).reshape(packet_count, -1, streams.band_count * _GROUP_COUNT)
    gains = points.sum(axis=2, keepdims=True)
    points = (points / np.where(gains > 0, gains, np.inf)).reshape(packet_count, -1)
    points -= points[0].copy()
    distances = points @ (-2 * points.T)
    norms = np.vecdot(points, points)
    distances += norms
    distances += norms[:, None]
    return np.asarray(distances)


def _find_clusters(streams: Streams, distances: Floats) -> Iterator[Indices]:
    """Yield the packets of each cluster without its outliers."""
    radii = np.maximum(np.partition(distances, _NEIGHBOUR_RANK)[:, _NEIGHBOUR_RANK], _MIN_RADIUS)
    is_near = distances <= _MAX_RADIUS_RATIO * radii
    clusters = _find_components(is_near & is_near.T)
    largest = max(clusters, key=len)
    max_radius = _MAX_OUTLIER_RATIO * np.sort(radii[largest])[len(largest) // 2]
    for cluster in clusters:
        own_radii = radii[cluster]
        # Damaged packets are as far from each other as from the source that they interrupt.
        is_interruption = cluster[0] < largest[-1] and largest[0] < cluster[-1]
        is_damage = is_interruption and own_radii.min() > max_radius
        if is_damage and not _detect_motion(streams, distances, cluster):
            continue
        nearby_radii = own_radii.take(np.arange(len(cluster)) + _OUTLIER_LAGS, mode="wrap")
        yield cluster[own_radii <= _MAX_OUTLIER_RATIO * nearby_radii.min(axis=1).max(axis=0)]


def _find_components(is_linked: NDArray[np.bool_]) -> list[Indices]:
    """Return the connected components of a graph, ordered by their lowest index."""
    if is_linked.diagonal(1).all():
        return [np.arange(len(is_linked))]
    np.fill_diagonal(is_linked, True)
    labels = is_linked.argmax(axis=1)
    while True:
        while ((roots := labels[labels]) != labels).any():
            labels = roots
        if not labels.any():
            return [np.arange(len(is_linked))]
        # Each tree joins the lowest one that any of its vertices is linked to.
        order = labels.argsort()
        lowest = labels[order[is_linked[order].argmax(axis=0)]]
        if (lowest == labels).all():
            return [np.flatnonzero(labels == label) for label in np.unique(labels)]
        np.minimum.at(labels, labels.copy(), lowest)
