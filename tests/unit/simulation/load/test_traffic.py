"""Synthetic uploads and traffic have the shape that the benchmarks state."""

import itertools
import random
from pathlib import Path
from statistics import fmean

from protoblend.protocol.limits import MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.simulation.load import traffic
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.schedule import UploadWindow
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload

WINDOW = UploadWindow(round=1, starts_at=10.0, closes_at=600.0, duration_seconds=600.0)


def create_profiles(**options):
    options = SimulationOptions(cluster_directory=Path(), uploads="typical", **options)
    return [traffic.create_profile(options, index) for index in range(4000)]


def test_uploads_have_the_stated_size_and_change_with_each_revision():
    uploads = [generate_upload(UploadRecipe(0, index, 1, "typical")) for index in range(300)]
    revised = generate_upload(UploadRecipe(0, 0, 2, "typical"))

    assert 8.5 < fmean(len(upload.classes) for upload in uploads) < 9.5
    assert generate_upload(UploadRecipe(0, 0, 1, "full")).get_prototypes().shape == (21, 256)
    assert revised.classes == uploads[0].classes
    assert revised.prototypes != uploads[0].prototypes


def test_few_sites_upload_far_more_often():
    counts = sorted(profile.uploads_per_round for profile in create_profiles())

    assert counts[len(counts) // 2] == 1
    assert 16 <= counts[-1] <= MAX_UPLOADS_PER_SITE_AND_ROUND


def test_only_the_buses_of_a_storm_replay():
    profiles = create_profiles(scenario="storm", plain_fraction=1)

    assert 1400 < sum(profile.is_plain for profile in profiles) < 1600
    assert all(p.is_plain == (p.last_online_round_index is not None) for p in profiles)


def test_burst_precedes_the_close_and_storm_spans_it():
    generator = random.Random(0)
    upload_times = [traffic.draw_upload_times("burst", WINDOW, 1, generator)[0] for _ in range(500)]
    reconnect_times = [traffic.draw_reconnect_time(WINDOW, generator) for _ in range(500)]

    assert max(upload_times) < 600
    assert fmean(time > 569 for time in upload_times) > 0.85
    assert 570 <= min(reconnect_times) < 580
    assert 620 < max(reconnect_times) <= 630


def test_fleet_uploads_are_small_and_rarely_change():
    sites = [
        [generate_upload(UploadRecipe(0, index, revision, "fleet")) for revision in range(6)]
        for index in range(600)
    ]
    change_counts = [sum(a != b for a, b in itertools.pairwise(uploads)) for uploads in sites]
    assert 0.01 < sum(change_counts) / (5 * len(sites)) < 0.05
    assert 1 <= change_counts.count(5) <= 15
    assert 250 < sum(not uploads[0].classes for uploads in sites) < 350


def test_even_traffic_has_one_upload_for_each_site(tmp_path):
    options = SimulationOptions(cluster_directory=tmp_path, uploads="typical", is_traffic_even=True)
    assert {traffic.create_profile(options, index).uploads_per_round for index in range(100)} == {1}
