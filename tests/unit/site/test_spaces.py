"""Sites share a space only if their embeddings mean the same."""

import asyncio

import numpy as np
import pytest

from protoblend import Encoder, StateError, create_encoder
from protoblend.site.spaces import apply_plan, plan_space
from tests.support.agent_rows import FEATURE_COUNT, draw_features, format_rows, parse_counts
from tests.support.onnx_models import build_model

LABELS = np.repeat(np.arange(4), 6)
FEATURES = 5 + draw_features(LABELS, seed=0)
ORDERS = [np.random.default_rng(seed).permutation(FEATURE_COUNT) for seed in range(2)]
WEIGHTS = np.random.default_rng(0).normal(size=(2, FEATURE_COUNT, 6))


def get_latest_upload(cluster):
    return cluster.uploads[max(cluster.uploads)]


@pytest.mark.usefixtures("disable_noise")
@pytest.mark.parametrize("kind", ["default", "other names", "encoder.npz", "encoder.onnx"])
async def test_column_order_changes_no_upload(cluster, call_agent, tmp_path, kind):
    Encoder(WEIGHTS[0], space="named").save(tmp_path / "encoder.npz")
    (tmp_path / "encoder.onnx").write_bytes(build_model())
    if kind == "other names":
        await call_agent(format_rows(FEATURES, LABELS).replace("f", "g"))
    uploads = []
    for index, order in enumerate(ORDERS):
        options = ["--encoder", tmp_path / kind] * kind.startswith("encoder")
        await call_agent(format_rows(FEATURES, LABELS, order=order), *options, state=str(index))
        counts = await call_agent(format_rows(FEATURES[::6], order=order), state=str(index))
        assert parse_counts(counts) == [0, 1, 2, 3]
        uploads.append(get_latest_upload(cluster))
    assert uploads[0].space == uploads[1].space
    assert (uploads[0].space == create_encoder(FEATURE_COUNT).space) == (kind == "default")
    np.testing.assert_allclose(*(upload.get_prototypes() for upload in uploads), atol=1e-4)
    if kind == "default":
        expected = FEATURES.reshape(4, 6, -1).mean(axis=1)[:, ORDERS[0]]
        np.testing.assert_allclose(uploads[1].get_prototypes(), expected, atol=1e-4)


async def test_blends_in_another_order_are_forgotten_after_a_cluster_upgrade(cluster, call_agent):
    cluster.space_definitions = None
    await call_agent(text := format_rows(FEATURES[:1], order=ORDERS[1]))
    cluster.space_definitions = {}
    await call_agent(format_rows(FEATURES, LABELS, order=ORDERS[0]), state="peer")
    cluster.close_round()
    definitions, cluster.space_definitions = cluster.space_definitions, None
    assert parse_counts(await call_agent(text)) != [None]
    cluster.space_definitions = definitions
    await call_agent(text)
    assert parse_counts(await call_agent(text)) == [None]


@pytest.mark.parametrize("has_definitions", [False, True])
async def test_retrained_encoder_gets_another_space(cluster, create_site, has_definitions):
    cluster.space_definitions = {} if has_definitions else None
    spaces = []
    for weights in WEIGHTS[[0, 1, 0]]:
        with create_site(encoder=Encoder(weights, space="v1")) as site:
            await asyncio.to_thread(site.send_upload)
            spaces.append(site.space)
            assert get_latest_upload(cluster).space == site.space
    assert spaces == ["v1", Encoder(WEIGHTS[1], space="v1").space, "v1"]


async def test_running_site_confirms_its_space_after_a_restore(cluster, create_site, tmp_path):
    running, new = (
        create_site(encoder=Encoder(weights, space="v1"), state_directory=tmp_path / str(index))
        for index, weights in enumerate(WEIGHTS)
    )
    for _ in range(2):
        await asyncio.to_thread(running.send_upload)
        cluster.close_round()
        await asyncio.to_thread(running.fetch_blend)
    assert cluster.count_requests("PUT", "space-definition") == 1
    cluster.round, cluster.space_definitions = cluster.round + 2**20, {}
    for site in (new, running):
        await asyncio.to_thread(site.send_upload)
    assert new.space == "v1"
    assert get_latest_upload(cluster).space == running.space != "v1"


def test_space_of_another_encoder_cannot_be_taken():
    first = Encoder(WEIGHTS[0])
    assert plan_space(Encoder(WEIGHTS[1], space=first.space), None, {})[0].space != first.space
    assert Encoder(WEIGHTS[0], space=first.space).space == first.space


@pytest.mark.parametrize("suffix", [None, "", "!", "AAAAAAAA", "é"])
def test_absent_or_invalid_definition_gives_the_sorted_order(suffix):
    encoder = create_encoder(3)
    [own] = plan_space(encoder, ["c", "a", "b"], {})[1]
    value = "" if suffix is None else f"{own.value.rpartition(':')[0]}:{suffix}"
    planned = apply_plan(encoder, plan_space(encoder, ["c", "A", "b"], {own.key: value})[0])
    assert planned.space != encoder.space
    assert planned.encode([[3, 1, 2]]).tolist() == [[1, 2, 3]]


async def test_program_cannot_reorder_the_features_of_saved_samples(create_site):
    create_site(feature_names=list("abcdefgh")).close()
    with pytest.raises(StateError, match="another order"):
        create_site(feature_names=list("bacdefgh"))


async def test_feature_names_may_be_an_array(create_site):
    create_site(feature_names=np.array(list("abcdefgh"))).close()
    with pytest.raises(StateError, match=r"starts with \['a', 'b'"):
        create_site(feature_names=list("bacdefgh"))


@pytest.mark.parametrize(
    "options", [{"dimension": 2}, {"dimension": 7}, {"seed": 1}, {"trains_locally": True}]
)
def test_untrained_encoder_with_other_names_gets_another_space(options):
    def plan_encoder(encoder, names):
        [first] = plan_space(encoder, ["a", "b", "c"], {})[1]
        return apply_plan(encoder, plan_space(encoder, list(names), {first.key: first.value})[0])

    encoder = create_encoder(3, **options)
    planned, reordered, other = (plan_encoder(encoder, names) for names in ("xyz", "zxy", "uvw"))
    default = plan_encoder(create_encoder(3), "xyz")
    assert len({encoder.space, planned.space, other.space, default.space}) == 4
    assert reordered.space == planned.space
    assert reordered.encode([[4, 1, 2]]).tolist() == planned.encode([[1, 2, 4]]).tolist()
    trained = Encoder(2 * encoder.weights)
    assert plan_encoder(trained, "xyz").space == trained.space


class DataFrame:
    """The interface that pandas and Polars share."""

    def __init__(self, columns):
        self.columns = list(columns)

    def __array__(self, dtype=None, copy=None):
        return FEATURES[:, :8]


@pytest.mark.parametrize("names", [list("abcdefgh"), None])
@pytest.mark.parametrize("method", ["predict", "predict_interval", "add_unlabelled_rows"])
async def test_data_frame_in_another_column_order_is_refused(create_site, names, method):
    site = create_site(feature_names=names)
    assert site.add_samples(DataFrame("ABCDEFGH"), LABELS) == len(LABELS)
    with pytest.raises(ValueError, match="'c' at index 1; expected index 2"):
        getattr(site, method)(DataFrame("acbdefgh"))
    with pytest.raises(ValueError, match="'a' at index 7; expected index 0"):
        site.add_samples(DataFrame("zbcdefga"), LABELS)
    for columns in "abcdefgh", "stuvwxyz", range(8):
        assert np.array_equal(site.predict(DataFrame(columns)), LABELS)


async def test_names_that_differ_only_in_case_are_refused(create_site):
    with pytest.raises(ValueError, match="distinct names, ignoring case"):
        create_site(feature_names=list("aAcdefgh"))
