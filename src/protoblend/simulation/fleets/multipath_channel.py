"""A 2x2 OFDM channel in a rectangular room, and the statistics of one window of its CSI.

The channel has three parts. Specular paths (line of sight, image sources, furniture) add
coherently, and people attenuate those that pass near them. People add single-bounce paths. A
diffuse tail decays with the room's reverberation time, and varies within a window to the extent
that it has met a person. Window statistics are expectations in closed form plus estimation noise.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]

LINK_COUNT = 4
SUBBAND_COUNT = 16
STATIC_TAP_COUNT = 16
DYNAMIC_TAP_COUNT = 24
DOPPLER_BIN_COUNT = 32
# Columns, in order: mean and variance of amplitude by subband, the same by link, the static and
# dynamic delay profiles, the Doppler profile (all in dB), RSSI in dBm and receiver gain in dB.
FEATURE_COUNT = (
    2 * (SUBBAND_COUNT + LINK_COUNT) + STATIC_TAP_COUNT + DYNAMIC_TAP_COUNT + DOPPLER_BIN_COUNT + 2
)
POSITION_COUNT = 24
FURNITURE_COUNT = 8
# Standard normal inputs for each window: one for each position, then six for the whole room.
STATE_DIMENSION = POSITION_COUNT + 6

_LIGHT_SPEED_M_PER_NS = 0.3
_BANDWIDTH_GHZ = 0.08
_SUBCARRIER_COUNT = 2 * SUBBAND_COUNT
_FREQUENCIES_GHZ = (np.arange(_SUBCARRIER_COUNT) / _SUBCARRIER_COUNT - 0.5) * _BANDWIDTH_GHZ
_TAP_DELAYS_NS = np.arange(DYNAMIC_TAP_COUNT) / _BANDWIDTH_GHZ
_DOPPLER_HZ = np.arange(1, DOPPLER_BIN_COUNT + 1) * 2.0
_RSSI_AT_ONE_METRE_DBM = -32.0
_BODY_CROSS_SECTION_M2 = 0.5
_BODY_ABSORPTION_M2 = 0.25
_BODY_LOSS_NEPERS = 0.12
# Calibrated against the oracle accuracy; see journal/multipath-generator.md.
_ESTIMATION_NOISE_DB = 1.0
_ACTIVITY_LOG_DEVIATION = 0.08
_BODY_SIZE_LOG_DEVIATION = 0.08


class Room(NamedTuple):
    """A room's geometry and use. Every field is positive, so rooms interpolate in log space."""

    length_m: float
    width_m: float
    height_m: float
    wall_reflection: float
    reverberation_ns: float
    # Occupants shadow each other: the effective count tends to this value.
    saturation_count: float
    doppler_spread_hz: float
    # Motion without occupants (an engine, a fan), relative to the diffuse power.
    vibration_power: float
    vibration_hz: float
    # The centre and standard deviation of the count, and the probability of an empty room.
    typical_count: float
    count_deviation: float
    empty_probability: float


class Hardware(NamedTuple):
    """A receiver. Fields interpolate linearly."""

    tilt_db: float
    edge_rolloff_db: float
    ripple_db: float
    ripple_cycles: float
    chain_imbalance_db: float
    # The reported level at an RSSI of -45 dBm.
    output_level_db: float
    # The share of an input level change that gain control removes, and its step size.
    gain_control_ratio: float
    gain_step_db: float
    gain_jitter_db: float
    noise_floor_dbm: float
    # Packet detection delay, which shifts the delay profiles.
    timing_offset_ns: float


class Channel:
    """One site's channel.

    `layout` holds coordinates as fractions of the room's size: the transmitter, the receiver,
    `FURNITURE_COUNT` scatterers and `POSITION_COUNT` positions that people occupy.
    """

    def __init__(
        self, room: Room, hardware: Hardware, layout: FloatArray, rng: np.random.Generator
    ) -> None:
        self._room, self._hardware = room, hardware
        size = np.array(room[:3])
        self._volume_m3 = float(size.prod())
        points = layout * size
        transmitter, receiver = points[:2]
        furniture, positions = np.split(points[2:], [FURNITURE_COUNT])

        bounces, amplitudes = _trace_paths(size, transmitter, receiver, furniture, room)
        lengths = _measure_distances(bounces, transmitter) + _measure_distances(bounces, receiver)
        amplitudes = amplitudes / lengths
        self._response = _compute_response(
            hardware, self._convert_to_delays(lengths, lengths[0]), amplitudes, rng
        )
        self._filter_power = _compute_filter(hardware) ** 2
        self._phase_drift = rng.normal(0, 0.3, len(lengths))
        self._level_drift = rng.normal(0, 0.3, 3)

        # A person blocks a path according to the detour from each of its two legs.
        to_bounce = _measure_distances(positions[:, None], bounces)
        self._blockage = np.zeros_like(to_bounce)
        for end in (transmitter, receiver):
            to_end = _measure_distances(positions, end)[:, None]
            detour_m = to_end + to_bounce - _measure_distances(bounces, end)
            self._blockage += _BODY_LOSS_NEPERS / 2 * np.exp(-detour_m / 0.5)

        # The bistatic radar equation. People move within a window, which bounds the near field.
        outbound, inbound = (_measure_distances(positions, end) for end in (transmitter, receiver))
        power = _BODY_CROSS_SECTION_M2 / (4 * np.pi * (outbound**2 + 4) * (inbound**2 + 4))
        delays_ns = self._convert_to_delays(outbound + inbound, lengths[0])
        self._scatter_profiles = power[:, None] * _compute_pulses(delays_ns)
        self._position_preference = rng.normal(0, 1.0, POSITION_COUNT)
        # The diffuse power of a reverberant room, relative to free space at one metre.
        self._diffuse_power = (
            4 * np.pi * _LIGHT_SPEED_M_PER_NS * room.reverberation_ns / self._volume_m3 * 0.02
        )

    def compute_features(
        self, counts: NDArray[np.int64], state: FloatArray, noise: FloatArray, drift: float
    ) -> NDArray[np.float32]:
        """Return one feature row for each window.

        `state` and `noise` are standard normal, with `STATE_DIMENSION` and `FEATURE_COUNT`
        columns. `drift` moves path phases, the level, the noise floor and the reverberation time.
        """
        room, hardware = self._room, self._hardware
        room_state = state[:, POSITION_COUNT:].T[..., None]
        body_size, activity, speed, vibration, interference, gain_error = room_state
        level_drift, floor_drift, decay_drift = np.sin(self._level_drift * drift)

        scores = state[:, :POSITION_COUNT] + self._position_preference
        thresholds = np.sort(scores)[np.arange(len(counts)), counts]
        effective_count = -room.saturation_count * np.expm1(-counts / room.saturation_count)
        # Body size, posture and luggage vary, which no feature can tell from a change in count.
        effective_count *= np.exp(_BODY_SIZE_LOG_DEVIATION * body_size[:, 0])
        visibility = effective_count / np.maximum(counts, 1)
        occupancy = (scores < thresholds[:, None]) * visibility[:, None]
        motion = np.exp(_ACTIVITY_LOG_DEVIATION * activity)

        path_gains = np.exp(-occupancy @ self._blockage).astype(np.float32)
        response = self._response * np.exp(1j * drift * self._phase_drift)[:, None, None]
        fields = path_gains @ response.astype(np.complex64).reshape(len(response), -1).view("f4")
        power = np.abs(fields.view(np.complex64)).reshape(len(counts), *response.shape[1:]) ** 2
        subcarrier_power = power[..., :_SUBCARRIER_COUNT]

        # The rate, per nanosecond, at which a ray meets a person per square metre of body.
        encounter_rate = effective_count[:, None] * _LIGHT_SPEED_M_PER_NS / self._volume_m3
        decay_ns = room.reverberation_ns * (1 + 0.1 * decay_drift)
        ages_ns = np.maximum(_TAP_DELAYS_NS - hardware.timing_offset_ns, 0)
        onset = 1 / (1 + np.exp((hardware.timing_offset_ns - _TAP_DELAYS_NS) / 4))
        diffuse = onset * np.exp(-ages_ns * (1 / decay_ns + encounter_rate * _BODY_ABSORPTION_M2))
        diffuse *= self._diffuse_power / (decay_ns * _BANDWIDTH_GHZ)
        moving_share = -np.expm1(-ages_ns * encounter_rate * motion * _BODY_CROSS_SECTION_M2)
        body_taps = diffuse * moving_share + motion * (occupancy @ self._scatter_profiles)
        vibration_taps = diffuse * room.vibration_power * np.exp(0.1 * vibration)
        static_taps = power[..., _SUBCARRIER_COUNT:].mean(1)
        static_taps += (diffuse * (1 - moving_share))[:, :STATIC_TAP_COUNT]
        body_power = body_taps.sum(1, keepdims=True)
        vibration_power = vibration_taps.sum(1, keepdims=True)

        # Each bounce off a person adds an independent Doppler shift.
        bounce_count = 1 + encounter_rate * decay_ns + 0.1 * effective_count[:, None]
        spread_hz = room.doppler_spread_hz * np.sqrt(bounce_count) * np.exp(0.02 * speed)
        doppler = body_power * np.exp(-_DOPPLER_HZ / spread_hz) * 2 / spread_hz
        doppler += vibration_power / np.pi / (1 + ((_DOPPLER_HZ - room.vibration_hz) / 2) ** 2)

        floor_db = hardware.noise_floor_dbm - _RSSI_AT_ONE_METRE_DBM + 2 * floor_drift
        floor = 10 ** ((floor_db + 0.3 * interference) / 10)
        diffuse_power = diffuse.sum(1, keepdims=True)
        subband_filter = self._filter_power.mean(0).reshape(-1, 2).mean(1)
        link_filter = self._filter_power.mean(1)
        subband_power = subcarrier_power.mean(1)
        subband_power = (subband_power[:, ::2] + subband_power[:, 1::2]) / 2
        link_power = subcarrier_power.mean(2) + diffuse_power * link_filter
        # The variance of a Rician amplitude is about half of the time-varying power.
        variance = (body_power + vibration_power) / 2
        linear = np.hstack(
            [
                subband_power + diffuse_power * subband_filter + floor,
                variance * subband_filter + floor / 2,
                link_power + floor,
                variance * link_filter + floor / 2,
                static_taps + floor / _SUBCARRIER_COUNT,
                body_taps + vibration_taps + floor / _SUBCARRIER_COUNT,
                doppler + floor / DOPPLER_BIN_COUNT,
            ],
            dtype=np.float32,
        )

        rssi_dbm = _RSSI_AT_ONE_METRE_DBM + 10 * np.log10(link_power.mean(1, keepdims=True))
        gain_db = hardware.gain_control_ratio * (-45 - rssi_dbm)
        gain_db += hardware.gain_jitter_db * gain_error
        # The gain toggles between steps within a window, which leaves part of the rounding error.
        gain_db += 0.2 * (
            np.round(gain_db / hardware.gain_step_db) * hardware.gain_step_db - gain_db
        )
        offset_db = _RSSI_AT_ONE_METRE_DBM + 45 + hardware.output_level_db + gain_db + level_drift
        features = np.hstack([10 * np.log10(linear) + offset_db, rssi_dbm, gain_db])
        features += _ESTIMATION_NOISE_DB * noise
        return features.astype(np.float32)

    def _convert_to_delays(self, lengths_m: FloatArray, direct_length_m: float) -> FloatArray:
        excess_ns = (lengths_m - direct_length_m) / _LIGHT_SPEED_M_PER_NS
        return excess_ns + self._hardware.timing_offset_ns


def _measure_distances(first: FloatArray, second: FloatArray) -> FloatArray:
    distances: FloatArray = np.sqrt(((first - second) ** 2).sum(-1))
    return distances


def _trace_paths(
    size: FloatArray,
    transmitter: FloatArray,
    receiver: FloatArray,
    furniture: FloatArray,
    room: Room,
) -> tuple[FloatArray, FloatArray]:
    """Return each specular path's bounce point and reflection amplitude, line of sight first."""
    bounces = [(transmitter + receiver) / 2]
    for axis in range(3):
        for wall in (0.0, size[axis]):
            image = transmitter.copy()
            image[axis] = 2 * wall - image[axis]
            fraction = (wall - image[axis]) / (receiver[axis] - image[axis])
            bounces.append(image + fraction * (receiver - image))
    amplitudes = np.repeat([1.0, room.wall_reflection, 0.2], [1, 6, len(furniture)])
    return np.vstack([bounces, furniture]), amplitudes


def _compute_filter(hardware: Hardware) -> FloatArray:
    """Return the receiver's amplitude response, `[LINK_COUNT, subcarriers]`."""
    frequency = _FREQUENCIES_GHZ / (_BANDWIDTH_GHZ / 2)
    response_db = (
        hardware.tilt_db * frequency
        - hardware.edge_rolloff_db * frequency**4
        + hardware.ripple_db * np.cos(np.pi * hardware.ripple_cycles * frequency)
        + hardware.chain_imbalance_db * np.array([[0.5], [0.5], [-0.5], [-0.5]])
    )
    response: FloatArray = 10 ** (response_db / 20)
    return response


def _compute_response(
    hardware: Hardware, delays_ns: FloatArray, amplitudes: FloatArray, rng: np.random.Generator
) -> NDArray[np.complex128]:
    """Return each path's response by link: the subcarriers, then the static delay taps."""
    # The wavelength is 6 cm, so carrier phases are unrelated even between rooms of one design.
    phases = np.exp(2j * np.pi * rng.random((len(delays_ns), LINK_COUNT, 1)))
    steering = amplitudes[:, None] * np.exp(-2j * np.pi * delays_ns[:, None] * _FREQUENCIES_GHZ)
    subcarriers = phases * steering[:, None] * _compute_filter(hardware)
    taps = np.fft.ifft(subcarriers * np.hamming(_SUBCARRIER_COUNT) / 0.63)[..., :STATIC_TAP_COUNT]
    return np.concatenate([subcarriers, taps], axis=2)


def _compute_pulses(delays_ns: FloatArray) -> FloatArray:
    """Return how each path's power spreads over the delay taps. Rows sum to 1."""
    pulses = np.exp(-(((_TAP_DELAYS_NS - delays_ns[:, None]) * _BANDWIDTH_GHZ) ** 2)) + 1e-12
    normalized: FloatArray = pulses / pulses.sum(1, keepdims=True)
    return normalized
