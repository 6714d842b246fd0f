"""Every precision gives exact products of its levels, in the layout of this CPU."""

import numpy as np
import pytest

from protoblend.aggregation.panels import build_panels
from protoblend.aggregation.peer.rule import PeerParameters
from protoblend.aggregation.peer.search.distances import compare_rows, decode_distances
from protoblend.aggregation.quantization import SiteRows, create_quantizer, quantize_peers
from protoblend.aggregation.sites import ROW_BITS, ROW_COUNT


def generate_extreme_rows(dimension):
    """Return rows whose energy is in few values, in one half or everywhere, and their negatives."""
    indices = np.arange(dimension)
    patterns = [indices < count for count in (1, 2, 4, 7, dimension)]
    patterns += [indices & 2 == 0, indices & 2 != 0, indices & 1 == 0]
    rows = np.vstack([*patterns, np.random.default_rng(0).normal(size=(8, dimension))])
    return np.vstack([rows, -rows]).astype(np.float32)


@pytest.mark.parametrize("precision", ["narrow", "coarse", "fine"])
@pytest.mark.parametrize("dimension", [1, 3, 6, 64, 255, 1024])
def test_distances_are_those_of_the_rounded_rows(precision, dimension):
    values = generate_extreme_rows(dimension)
    sites, weights = np.arange(len(values)), np.zeros((len(values), ROW_COUNT))
    weights[:, 0] = 1
    addresses = (values.ctypes.data + sites[:, None] * values.strides[0]) * (weights > 0)
    rows = SiteRows(addresses, weights, np.ones_like(sites))
    quantizer = create_quantizer(np.zeros((ROW_COUNT, dimension)), np.ones(dimension), precision)
    peer_rows = quantize_peers(rows, quantizer)
    keys, _, _ = compare_rows(
        build_panels(peer_rows, sites), rows, np.full_like(sites, -1), PeerParameters()
    )
    scales = np.maximum(peer_rows.scales[:, :1], 1e-300)
    levels = np.rint(values * (1 / scales))
    rounded = levels * scales
    expected = np.square(rounded[:, None] - rounded).sum(axis=2)
    np.testing.assert_allclose(decode_distances(keys), expected, rtol=1e-7, atol=1e-9)
    for half in (0, 2) if precision == "narrow" else ():
        assert np.square(levels[:, np.arange(dimension) & 2 == half]).sum(axis=1).max() < 2**15


@pytest.mark.parametrize("dimension", [8, 70])
def test_keys_do_not_depend_on_the_other_queries_of_a_block(dimension):
    """150 sites with most rows are several blocks of queries, and several chunks of peers."""
    rng, sites = np.random.default_rng(0), np.arange(150)
    values = rng.normal(size=(len(sites), ROW_COUNT, dimension)).astype(np.float32)
    weights = rng.random(values.shape[:2]) * (rng.random(values.shape[:2]) < 0.8)
    addresses = values.ctypes.data + np.arange(weights.size).reshape(weights.shape) * 4 * dimension
    rows = SiteRows(addresses * (weights > 0), weights, (weights > 0) @ ROW_BITS)
    quantizer = create_quantizer(np.zeros((ROW_COUNT, dimension)), np.ones(dimension), "narrow")
    panels = build_panels(quantize_peers(rows, quantizer), sites)
    single_keys = [
        compare_rows(panels, rows.select_sites(site), site, PeerParameters()).keys[0]
        for site in sites[:, None]
    ]
    keys = compare_rows(panels, rows, sites, PeerParameters()).keys
    np.testing.assert_array_equal(keys, single_keys)
