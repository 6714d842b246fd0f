"""Small synthetic rounds for the aggregation tests."""

import hashlib

import numpy as np

from protoblend.aggregation import PreparedRound
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import create_upload

STRATEGIES = ("peer", "fedapa", "fedproto")


def generate_fleet(site_count, dimension, *, cohort_count=3, density=0.5, noise=0.2, seed=0):
    """Return prototypes and sample counts. Site i belongs to cohort i % cohort_count."""
    rng = np.random.default_rng(seed)
    cohort_means = rng.normal(size=(cohort_count, CLASS_COUNT, dimension))
    prototypes = cohort_means[np.arange(site_count) % cohort_count]
    prototypes += noise * rng.normal(size=prototypes.shape)
    frequencies = np.minimum(density * np.linspace(1.9, 0.1, CLASS_COUNT), 1)
    is_present = rng.random((site_count, CLASS_COUNT)) < frequencies
    sample_counts = is_present * (3 + rng.lognormal(2.5, 1.5, is_present.shape)).astype(int)
    return prototypes.astype(np.float32), sample_counts


def format_site_id(index):
    return f"site-{index:05d}"


def build_uploads(prototypes, sample_counts, space="encoder-1", tags=None, means=None):
    """`means` maps a site's index to its unlabelled mean."""
    uploads = {}
    for index, (rows, counts) in enumerate(zip(prototypes, sample_counts, strict=True)):
        classes = np.flatnonzero(counts)
        mean = (means or {}).get(index)
        uploads[format_site_id(index)] = create_upload(
            space,
            classes.tolist(),
            counts[classes].tolist(),
            rows[classes],
            tags and tags[index],
            unlabelled_mean=mean,
            unlabelled_count=None if mean is None else 256,
        )
    return uploads


def prepare_round(uploads, thread_count=1, **record_fields):
    return PreparedRound(RoundRecord(round=7, **record_fields), uploads, "digest", thread_count)


def compute_blends(uploads, **record_fields):
    blends = prepare_round(uploads, **record_fields).compute_blends(list(uploads))
    return dict(zip(uploads, blends, strict=True))


def list_peers(prepared, site_id):
    explanations = prepared.explain_blend(site_id)
    return {int(peer.site_id[-5:]) for item in explanations for peer in item.peers}


def digest_blends(blends):
    ordered = sorted(blends, key=lambda blend: blend.site_id)
    return hashlib.sha256(b"".join(map(encode_blend, ordered))).hexdigest()
