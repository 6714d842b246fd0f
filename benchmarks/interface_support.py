"""Timers, inputs and checks that the sections of interfaces.py share."""

import contextlib
import os
import time
from collections import defaultdict

import numpy as np

import protoblend
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.protocol.uploads import (
    create_upload,
)
from protoblend.simulation.load.http_session import RoundRobinSession
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload

seconds_by_label = defaultdict(list)


@contextlib.contextmanager
def record_time(label, read_clock=time.perf_counter):
    start_time = read_clock()
    yield
    seconds_by_label[label].append(read_clock() - start_time)


def print_times():
    for label, seconds in seconds_by_label.items():
        scale, unit = (1000, "ms") if np.median(seconds) < 0.1 else (1, "s")
        low, median, high = scale * np.percentile(seconds, [0, 50, 100])
        print(f"{label}: {median:.3g} {unit} ({low:.3g} to {high:.3g})", flush=True)
    seconds_by_label.clear()


@contextlib.contextmanager
def use_cores(cores):
    """Child processes started in the block inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def require_equal(actual, expected, subject):
    if actual != expected:
        raise SystemExit(f"{subject} is {actual!r:.200}; expected {expected!r:.200}")


def generate_fleet(site_count):
    recipes = (UploadRecipe(0, index, 0, "typical") for index in range(site_count))
    return {f"site-{recipe.site_index:06d}": generate_upload(recipe) for recipe in recipes}


def generate_shaped_upload(shape):
    rows = np.random.default_rng().standard_normal(shape, np.float32)
    return create_upload("interfaces", range(shape[0]), [10] * shape[0], rows)


def create_session(local, media_type=MSGPACK_MEDIA_TYPE, urls=None):
    context = protoblend.create_ssl_context(local.cluster.ca_path)
    return RoundRobinSession(urls or local.cluster.urls, context, lambda attempt: None, media_type)
