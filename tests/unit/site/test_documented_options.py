"""Every parameter and member of `Site` and `SiteClient` that docs/sdk.md names."""

import asyncio
import ssl

import numpy as np
import pytest

from protoblend import (
    Acknowledged,
    AuthenticationError,
    ClusterUnavailableError,
    Discarded,
    Site,
    SiteClient,
    create_encoder,
    create_ssl_context,
)
from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.messages import CurrentRound
from protoblend.site.onnx_encoder import load_encoder
from tests.support.agent_rows import FEATURE_COUNT, draw_features
from tests.support.cluster import wait_until
from tests.support.mock_cluster import (
    SITE_ID,
    TOKEN,
    build_message_response,
    build_problem_response,
    is_upload,
)
from tests.support.onnx_models import build_model

LABELS = np.repeat([0, 1, 2], 9)
FEATURES = 5 + draw_features(LABELS, seed=0, feature_count=8)
TIMES = 1_800_000_000 + np.arange(len(LABELS))


@pytest.fixture(params=[Site, SiteClient])
def connect(request, cluster, tmp_path):
    def create_connection(token=TOKEN, **options):
        if request.param is Site:
            options |= {"encoder": create_encoder(8), "state_directory": str(tmp_path / "state")}
        else:
            options |= {"state_path": str(tmp_path / "client.sqlite")}
        return request.param(SITE_ID, token, cluster.urls, **{"ca": cluster.ca_path} | options)

    return create_connection


@pytest.mark.parametrize(
    "convert", [str, create_ssl_context, lambda path: ssl.create_default_context(cafile=path)]
)
async def test_every_form_of_ca_and_a_token_function(cluster, connect, tmp_path, convert):
    (path := tmp_path / "token").write_text("revoked\n")
    with connect(path.read_text, ca=convert(cluster.ca_path)) as site:
        with pytest.raises(AuthenticationError) as error:
            await asyncio.to_thread(site.fetch_blend)
        assert (error.value.status, error.value.code) == (401, "unauthorized")
        path.write_text(TOKEN + "\n")
        assert await asyncio.to_thread(site.fetch_blend) is None


async def test_requests_go_only_to_the_proxy(cluster, connect):
    requests = []

    async def refuse_request(reader, writer):
        requests.append(await reader.readline())
        writer.close()

    async with await asyncio.start_server(refuse_request, "127.0.0.1", 0) as server:
        with connect(proxy=f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}") as site:
            while not any(request.startswith(b"CONNECT") for request in requests):
                with pytest.raises(ClusterUnavailableError):
                    await asyncio.to_thread(site.fetch_blend, timeout_seconds=0.3)
    assert not cluster.bodies


@pytest.mark.parametrize("name", ["encoder.npz", "encoder.onnx"])
async def test_encoder_may_be_a_path(create_site, tmp_path, name):
    create_encoder(FEATURE_COUNT, 6).save(tmp_path / "encoder.npz")
    (tmp_path / "encoder.onnx").write_bytes(build_model())
    site = create_site(encoder=str(tmp_path / name))
    site.add_samples(features := 5 + draw_features(LABELS, seed=0), LABELS)
    assert site.space == load_encoder(tmp_path / name).space
    assert site.predict(features).tolist() == LABELS.tolist()


async def test_thirteen_tags_are_sent_and_fourteen_refused(cluster, create_site):
    tags = {f"tag-{index}": "value" for index in range(13)}
    with pytest.raises(ValueError, match="the limit is 13"):
        create_site(tags=tags | {"room_type": "bus"})
    await asyncio.to_thread(create_site(tags=tags).send_upload)
    assert tags.items() <= cluster.uploads[1, 1].tags.items()


@pytest.mark.parametrize("is_shared", [False, True])
async def test_unlabelled_mean_is_optional(cluster, create_site, is_shared):
    async def announce_algorithm(request, handler):
        if request.path == "/v1/rounds/current":
            return build_message_response(CurrentRound(1, 1.8e9, 600, 3), request=request)
        return await handler(request)

    cluster.set_fault(announce_algorithm)
    site = create_site(shares_unlabelled_mean=is_shared)
    site.add_unlabelled_rows(draw_features(np.tile(LABELS, 40), 1, 8))
    await asyncio.to_thread(site.send_upload)
    assert bool(cluster.uploads[1, 1].unlabelled_mean) == is_shared


async def test_shadow_mode_and_capacity_last_for_one_start(cluster, create_site, tmp_path):
    peer = create_site(state_directory=tmp_path / "peer")
    # The mock's blend is the round's last upload plus 1.
    peer.add_samples(FEATURES - 1, LABELS)
    with create_site(mode="shadow") as site:
        for sender in site, peer:
            await asyncio.to_thread(sender.send_upload)
        cluster.close_round()
        assert (await asyncio.to_thread(site.fetch_blend)).classes
        assert not site.can_predict
    for capacity in 1, None:
        with create_site(capacity=capacity) as site:
            assert site.predict(FEATURES).max() == (capacity or 2)


@pytest.mark.parametrize(
    "method", ["estimate_counts", "predict_in_order", "predict", "add_unlabelled_rows"]
)
async def test_every_method_that_adapts_records_its_rows(create_site, method):
    site = create_site()
    site.add_samples(FEATURES, LABELS, TIMES - 3600)
    getattr(site, method)(FEATURES + 0.01, TIMES)
    assert site.add_labels(TIMES[::9], [0, 1, 2]).changed_sample_count == len(LABELS)


async def test_samples_without_save_reach_the_disk_at_save(create_site, tmp_path):
    site = create_site()
    assert site.add_samples(FEATURES, LABELS, save=False) == len(LABELS)
    assert FEATURES[0].tobytes() not in (tmp_path / "state-a.log").read_bytes()
    site.save()
    assert FEATURES[0].tobytes() in (tmp_path / "state-a.log").read_bytes()


async def test_estimates_have_intervals_and_a_status(create_site):
    site = create_site()
    site.add_samples(FEATURES, LABELS)
    estimates = site.estimate_counts(FEATURES)
    assert (estimates.counts.tolist(), set(estimates.status)) == (LABELS.tolist(), {"ok"})
    for low, high in (estimates.low, estimates.high), site.predict_interval(FEATURES):
        assert np.array_equal(np.clip(LABELS, low, high), LABELS)


async def test_rounds_start_again_after_a_stop(cluster, create_site):
    site = create_site()
    for round_number in 1, 2:
        site.add_samples(FEATURES + round_number / 100, LABELS)
        site.start()
        await wait_until(lambda key=(round_number, 1): key in cluster.uploads)
        site.stop()
        cluster.close_round()


@pytest.mark.parametrize("outcome", [Acknowledged, Discarded])
async def test_blocking_client_settles_an_interrupted_upload(cluster, uploads, tmp_path, outcome):
    async def refuse_upload(request, handler):
        if is_upload(request):
            return build_problem_response(ErrorCode.UNAUTHORIZED)
        return await handler(request)

    options = {"ca": cluster.ca_path, "state_path": tmp_path / "client.sqlite"}
    cluster.set_fault(refuse_upload)
    client = SiteClient(SITE_ID, TOKEN, cluster.urls, **options)
    with client, pytest.raises(AuthenticationError):
        await asyncio.to_thread(client.run_round, lambda: uploads[0])
    cluster.set_fault(None)
    if outcome is Discarded:
        cluster.close_round()
    with SiteClient(SITE_ID, TOKEN, cluster.urls, **options) as client:
        assert isinstance(await asyncio.to_thread(client.flush_outbox), outcome)
        assert await asyncio.to_thread(client.flush_outbox) is None
        await asyncio.to_thread(client.disconnect)
        receipt = await asyncio.to_thread(client.send_upload, uploads[0])
        cluster.close_round()
        assert (await asyncio.to_thread(client.wait_for_blend)).round == receipt.round
