"""Which columns decide a count, across restarts."""

import contextlib
import io
import re
import time

import numpy as np
import pytest

from protoblend import Encoder, create_encoder
from protoblend.cli.main import create_app
from protoblend.errors import ExpectedError
from protoblend.protocol.blends import Blend
from protoblend.protocol.uploads import MODE_TAG
from protoblend.site.agent import runner
from protoblend.site.state.store import SiteStore
from tests.support.agent_rows import (
    FEATURE_COUNT,
    draw_features,
    format_rows,
    parse_counts,
)
from tests.support.mock_cluster import SITE_ID
from tests.support.promises import BrokenPromiseError, check_promise

LABELS = np.repeat(np.arange(5), 9).tolist()
TRAINING_FEATURES = draw_features(LABELS, seed=0)
TRAINING_TEXT = format_rows(TRAINING_FEATURES, LABELS)
TIMES = int(time.time()) - 9000 + 10 * np.arange(200)
COUNTS = [3, 0, 4, 1, 2, 0]
FEATURES = draw_features(COUNTS, seed=1)


def get_latest_upload(cluster):
    return cluster.uploads[max(cluster.uploads)]


async def test_columns_are_matched_by_name_after_a_restart(call_agent):
    await call_agent(TRAINING_TEXT)
    text = format_rows(FEATURES, order=range(FEATURE_COUNT)[::-1], rssi=COUNTS[::-1])
    assert parse_counts(await call_agent(text)) == COUNTS


async def test_renamed_columns_are_refused_until_they_are_listed(call_agent):
    await call_agent(TRAINING_TEXT)
    text = format_rows(FEATURES).replace("f", "csi")
    await call_agent(text, expected_error="lacks the feature 'f0'")
    names = ",".join(f"csi{index}" for index in range(FEATURE_COUNT))
    assert parse_counts(await call_agent(text, "--feature-columns", names)) == COUNTS
    assert parse_counts(await call_agent(text)) == COUNTS


@pytest.mark.parametrize("option", ["--ignore-column", "--time-column"])
async def test_feature_that_is_dropped_later_keeps_the_labels(cluster, call_agent, option):
    await call_agent(TRAINING_TEXT)
    assert parse_counts(await call_agent(format_rows(FEATURES), option, "f3")) == COUNTS
    assert get_latest_upload(cluster).dimension == FEATURE_COUNT - 1


async def test_restart_without_the_option_keeps_the_encoder(cluster, call_agent, tmp_path):
    encoder = create_encoder(FEATURE_COUNT, dimension=24, seed=1)
    encoder.save(tmp_path / "encoder.npz")
    await call_agent(TRAINING_TEXT, "--encoder", tmp_path / "encoder.npz")
    assert parse_counts(await call_agent(format_rows(FEATURES))) == COUNTS
    assert {upload.space for upload in cluster.uploads.values()} == {encoder.space}


@pytest.mark.usefixtures("disable_noise")
async def test_trained_encoder_gets_the_listed_order_at_an_existing_site(
    cluster, call_agent, tmp_path
):
    encoder = Encoder(np.random.default_rng(0).normal(size=(FEATURE_COUNT, 6)))
    encoder.save(path := tmp_path / "encoder.npz")
    await call_agent(format_rows(TRAINING_FEATURES, LABELS, order=range(FEATURE_COUNT)[::-1]))
    text, names = format_rows(FEATURES), ",".join(f"f{index}" for index in range(FEATURE_COUNT))
    await call_agent(text, "--encoder", path, expected_error="Pass --feature-columns")
    expected = encoder.encode(TRAINING_FEATURES).reshape(5, 9, -1).mean(axis=1)
    for options in ["--encoder", path, "--feature-columns", names], ["--encoder", path], []:
        assert parse_counts(await call_agent(text, *options)) == COUNTS
        assert np.allclose(get_latest_upload(cluster).get_prototypes(), expected, atol=0.01)
        text = format_rows(FEATURES, order=range(FEATURE_COUNT)[::-1])


async def test_agent_warns_if_the_space_overrides_the_listed_order(call_agent, tmp_path, caplog):
    encoder = Encoder(np.random.default_rng(0).normal(size=(FEATURE_COUNT, 6)))
    encoder.save(path := tmp_path / "encoder.npz")
    text = format_rows(TRAINING_FEATURES, LABELS, order=range(FEATURE_COUNT)[::-1])
    await call_agent(text, "--encoder", path)
    assert "spaces replace" not in caplog.text
    names = [f"f{index}" for index in range(FEATURE_COUNT)]
    await call_agent(text, "--encoder", path, "--feature-columns", ",".join(names))
    assert f"starts with {names[::-1][:5]}" in caplog.text
    assert f"spaces replace {encoder.space} --from-site" in caplog.text


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="first_order_overrides_feature_columns"
)
@pytest.mark.usefixtures("disable_noise")
async def test_listed_order_corrects_a_first_run_in_another_order(cluster, call_agent, tmp_path):
    encoder = Encoder(np.random.default_rng(0).normal(size=(FEATURE_COUNT, 6)))
    encoder.save(path := tmp_path / "encoder.npz")
    text = format_rows(TRAINING_FEATURES, LABELS, order=range(FEATURE_COUNT)[::-1])
    await call_agent(text, "--encoder", path)
    names = ",".join(f"f{index}" for index in range(FEATURE_COUNT))
    await call_agent(text, "--encoder", path, "--feature-columns", names)
    expected = encoder.encode(TRAINING_FEATURES).reshape(5, 9, -1).mean(axis=1)
    prototypes = get_latest_upload(cluster).get_prototypes()
    with check_promise():
        assert np.allclose(prototypes, expected, atol=0.01)


async def test_agent_opens_a_state_whose_names_have_uppercase(call_agent, create_site, tmp_path):
    names = [f"F{index}" for index in range(FEATURE_COUNT)]
    options = {"encoder": create_encoder(FEATURE_COUNT), "state_directory": tmp_path / "state"}
    with create_site(feature_names=names, **options) as site:
        site.add_samples(TRAINING_FEATURES, LABELS)
    assert parse_counts(await call_agent(format_rows(FEATURES).replace("f", "F"))) == COUNTS
    assert create_site(feature_names=names, **options).predict(FEATURES).tolist() == COUNTS


@pytest.mark.parametrize("name", ["timestamp", "packet_id", "seq"])
async def test_counter_decides_no_count(cluster, call_agent, name):
    await call_agent(format_rows(TRAINING_FEATURES, LABELS, **{name: range(100, 145)}))
    assert (
        parse_counts(await call_agent(format_rows(FEATURES, **{name: range(9000, 9006)}))) == COUNTS
    )
    upload = get_latest_upload(cluster)
    assert (upload.space, upload.sample_counts) == (create_encoder(FEATURE_COUNT).space, (9,) * 5)


@pytest.mark.parametrize(
    ("values", "message"),
    [(45 * [None], "45 invalid rows"), (45 * ["dry"], "45 invalid"), (range(45), "as a counter")],
    ids=["empty", "text", "counter"],
)
@pytest.mark.parametrize("has_blend", [False, True])
async def test_column_that_is_no_feature_is_refused_until_it_is_ignored(
    cluster, call_agent, monkeypatch, caplog, values, message, has_blend
):
    text = format_rows(TRAINING_FEATURES, LABELS, extra=values)
    if has_blend:
        await start_with_blend(cluster, call_agent, monkeypatch, text.splitlines(keepends=True)[0])
    # A service restarts the agent with the same options.
    for _ in range(2):
        await call_agent(
            text, expected_error=(error := pytest.raises(ExpectedError, match=message))
        )
        assert "--ignore-column extra" in caplog.text + str(error.excinfo.value)
    await call_agent(text, "--ignore-column", "extra")
    upload = get_latest_upload(cluster)
    assert (upload.dimension, upload.sample_counts) == (FEATURE_COUNT, (9,) * 5)
    assert parse_counts(await call_agent(format_rows(FEATURES, extra=values[:6]))) == COUNTS


async def test_file_of_two_rooms_teaches_nothing_until_one_is_selected(cluster, call_agent):
    text = format_rows(draw_features(300 * [9], seed=2), 300 * [9], room=300 * ["A"])
    text += format_rows(TRAINING_FEATURES, LABELS, has_header=False, room=45 * ["B"])
    await call_agent(text, expected_error="line 302: room is 'B', but 'A' .* --where room=A")
    await call_agent(text, "--where", "room=B")
    assert get_latest_upload(cluster).classes == (0, 1, 2, 3, 4)


async def test_too_many_features_are_refused(call_agent):
    header = "label," + ",".join(f"f{index}" for index in range(51_200))
    await call_agent(header, expected_error="51,200 features; the limit is 16,384")


async def test_counts_do_not_depend_on_the_batch_size(call_agent, monkeypatch):
    random = np.random.default_rng(0)
    counts = random.integers(0, 9, 300)
    labels = [count if random.random() < 0.3 else None for count in counts]
    text = format_rows(draw_features(counts, seed=2, slope=0.03), labels)
    outputs = []
    for name, split_rows in {"all": lambda rows: [rows], "single": zip}.items():
        monkeypatch.setattr(runner, "_read_batches", lambda rows, _, f=split_rows: f(list(rows)))
        outputs.append(await call_agent(text, "--details", "--shadow", state=name))
    assert outputs[0] == outputs[1]
    assert len(set(parse_counts(outputs[0]))) > 5


async def test_details_and_capacity(call_agent):
    await call_agent(TRAINING_TEXT)
    text = format_rows(np.concatenate([FEATURES, np.full_like(FEATURES[:1], -128)]), time=range(7))
    output = await call_agent(text, "--details", "--capacity", "3")
    assert output.startswith("row,time,count,low,high,status\n")
    assert output.endswith("7,6,,,,stuck\n")
    _, _, counts, low, high, _ = np.genfromtxt(io.StringIO(output), delimiter=",")[1:-1].T
    assert counts.tolist() == np.minimum(COUNTS, 3).tolist()
    assert ((low <= counts) & (counts <= high) & (high <= 3)).all()


async def test_reset_forgets_the_labels_and_their_blend(cluster, call_agent, tmp_path):
    await call_agent(TRAINING_TEXT)
    cluster.close_round()
    create_app()(["site", "reset", "--state", str(tmp_path / "state")], standalone_mode=False)
    assert parse_counts(await call_agent(format_rows(FEATURES))) == len(COUNTS) * [None]
    assert get_latest_upload(cluster).classes == ()
    (old_state,) = (tmp_path / "state").glob("*.replaced-1")
    (tmp_path / "restored").mkdir()
    old_state.rename(tmp_path / "restored/state-a.log")
    assert parse_counts(await call_agent(format_rows(FEATURES), state="restored")) == COUNTS


@pytest.mark.usefixtures("disable_noise")
async def test_labels_fed_again_after_a_reset_form_no_new_block(cluster, call_agent, tmp_path):
    await call_agent(TRAINING_TEXT)
    cluster.close_round()
    create_app()(["site", "reset", "--state", str(tmp_path / "state")], standalone_mode=False)
    await call_agent(format_rows(TRAINING_FEATURES[1:], LABELS[1:]))
    upload = get_latest_upload(cluster)
    assert upload.sample_counts == (6, 9, 9, 9, 9)
    np.testing.assert_allclose(upload.get_prototypes()[0], TRAINING_FEATURES[3:9].mean(0), 1e-4)


async def test_reset_that_keeps_labels_joins_a_new_cluster(cluster, call_agent, tmp_path):
    cluster.round = 50
    await call_agent(TRAINING_TEXT)
    cluster.close_round()
    await call_agent(format_rows(FEATURES))
    cluster.round, cluster.uploads = 1, {}
    create_app()(
        ["site", "reset", "--keep-labels", "--state", str(tmp_path / "state")],
        standalone_mode=False,
    )
    assert parse_counts(await call_agent(format_rows(FEATURES))) == COUNTS
    assert cluster.uploads[1, 1].sample_counts == (9,) * 5


async def test_moved_device_warns_and_stops_publishing(cluster, call_agent, caplog):
    labels = np.arange(2000) // 40 % 5
    await call_agent(format_rows(draw_features(labels[:200], seed=2), labels[:200]))
    await call_agent(format_rows(draw_features(labels[:600], seed=3)))
    assert get_latest_upload(cluster).classes == (0, 1, 2, 3, 4)
    assert "site reset" not in caplog.text
    offset = np.random.default_rng(0).normal(0, 5, FEATURE_COUNT)
    await call_agent(format_rows(offset + draw_features(labels, seed=4)[:, ::-1]))
    assert caplog.text.count("run `protoblend site reset`") == 1
    upload = get_latest_upload(cluster)
    assert (upload.classes, upload.tags[MODE_TAG]) == ((), "moved")


def read_recorded_rows(directory):
    with SiteStore(directory) as store:
        return np.array([row for _, row in store.row_history.list_rows()])


@pytest.mark.parametrize("has_labels", [False, True])
@pytest.mark.parametrize("values", [range(45), 45 * ["starting"]], ids=["rising", "text"])
async def test_first_rows_after_a_restart_drop_no_feature(call_agent, tmp_path, has_labels, values):
    packets = np.random.default_rng(0).integers(20, 25, 45)
    labels = LABELS if has_labels else None
    await call_agent(format_rows(TRAINING_FEATURES, labels, time=TIMES[:45], packets=packets))
    rows = read_recorded_rows(tmp_path / "state")
    text = format_rows(TRAINING_FEATURES + 0.01, time=TIMES[100:145], packets=values)
    await call_agent(text, expected_error=contextlib.suppress(ExpectedError))
    with SiteStore(tmp_path / "state") as store:
        assert "packets" in store.settings.feature_names
    assert read_recorded_rows(tmp_path / "state")[: len(rows)].tolist() == rows.tolist()


async def test_counter_is_found_after_a_short_first_run(call_agent, tmp_path):
    await call_agent(format_rows(TRAINING_FEATURES[:9], LABELS[:9], ticks=range(9)))
    text = format_rows(TRAINING_FEATURES, LABELS, ticks=range(45))
    await call_agent(text, expected_error="--ignore-column ticks")
    await call_agent(text, "--ignore-column", "ticks")
    with SiteStore(tmp_path / "state") as store:
        assert len(store.model.get_samples()[1]) == len(LABELS)


@pytest.mark.parametrize("has_labels", [False, True])
async def test_dropped_feature_keeps_the_recorded_rows(call_agent, tmp_path, has_labels):
    if has_labels:
        await call_agent(TRAINING_TEXT)
    await call_agent(format_rows(FEATURES[:2], time=TIMES[0:2]))
    await call_agent(format_rows(FEATURES[2:4], time=TIMES[2:4]), "--ignore-column", "f3")
    await call_agent(format_rows(FEATURES[4:], time=TIMES[4:6]), "--ignore-column", "f0")
    expected = np.delete(FEATURES, [0, 3], axis=1)
    np.testing.assert_allclose(read_recorded_rows(tmp_path / "state"), expected, 1e-4)


@pytest.mark.parametrize("options", [["--ignore-column", "f3"], ["--feature-columns", "other"]])
async def test_failed_start_changes_no_file(call_agent, tmp_path, options):
    await call_agent(text := format_rows(FEATURES, time=TIMES[:6]))
    files = {path: path.read_bytes() for path in (tmp_path / "state").iterdir()}
    text = text.replace("f0", "other" if "other" in options else "f0")
    await call_agent(text, *options, "--proxy", "ftp://invalid", expected_error="proxy")
    assert {path: path.read_bytes() for path in (tmp_path / "state").iterdir()} == files


async def test_rows_with_other_features_are_kept_but_get_no_labels(call_agent, tmp_path):
    await call_agent(format_rows(FEATURES, time=TIMES[:6]))
    content = (tmp_path / "state/rows.bin").read_bytes()
    await call_agent(format_rows(FEATURES[:1], time=TIMES[9:10]).replace("f", "csi"))
    assert len(read_recorded_rows(tmp_path / "state")) == 1
    assert (tmp_path / "state/rows.bin.replaced-1").read_bytes() == content


async def test_listed_columns_may_be_renumbered(call_agent):
    await call_agent(TRAINING_TEXT)
    text = re.sub(r"f(\d+)", lambda match: f"f{int(match[1]) + 1}", format_rows(FEATURES))
    names = [f"f{index + 1}" for index in range(FEATURE_COUNT)]
    option = "--feature-columns"
    await call_agent(text, option, ",".join(names[::-1]), expected_error="in another order")
    assert parse_counts(await call_agent(text, option, ",".join(names))) == COUNTS
    assert parse_counts(await call_agent(text)) == COUNTS


@pytest.mark.parametrize("names", ["f1,f2,f3", "f0,f1,f3"])
async def test_another_selection_of_the_same_header_is_no_rename(call_agent, names):
    await call_agent(TRAINING_TEXT, "--feature-columns", "f0,f1,f2")
    arguments = format_rows(FEATURES), "--feature-columns", names
    await call_agent(*arguments, expected_error="which the header still has")
    (old_name,) = {"f0", "f1", "f2"}.difference(names.split(","))
    output = await call_agent(*arguments, "--ignore-column", old_name)
    assert len(parse_counts(output)) == len(COUNTS)


async def start_with_blend(cluster, call_agent, monkeypatch, header):
    """Create a site that has a blend from its peers, and has read no row."""
    labels, support = tuple(range(5)), (30.0,) * 5
    prototypes = draw_features(labels, seed=5, feature_count=FEATURE_COUNT + 1).tobytes()

    def build_blend(round_number):
        space = get_latest_upload(cluster).space
        return Blend(SITE_ID, round_number, space, "0", labels, prototypes, support)

    monkeypatch.setattr(cluster, "build_blend", build_blend)
    await call_agent(header)
    cluster.close_round()
    await call_agent(header)


@pytest.mark.parametrize("has_counted", [False, True])
async def test_site_with_a_blend_keeps_a_feature_that_is_warming_up(
    cluster, call_agent, monkeypatch, tmp_path, has_counted
):
    text = format_rows(FEATURES, extra=COUNTS)
    await start_with_blend(cluster, call_agent, monkeypatch, text.splitlines(keepends=True)[0])
    if has_counted:
        await call_agent(text)
    assert len(read_recorded_rows(tmp_path / "state")) == 0
    await call_agent(format_rows(FEATURES, extra=6 * ["starting"]), expected_error="6 invalid rows")
    with SiteStore(tmp_path / "state") as store:
        assert "extra" in store.settings.feature_names
