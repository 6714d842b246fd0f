"""Time every interface besides the main job, on small and large inputs.

    env -u OPENBLAS_CORETYPE python benchmarks/interfaces.py --cores-per-node 4
    python benchmarks/interfaces.py --sections recovery --retained-rounds 576 --repeats 1

Each line gives the median and the range. Requests are sequential, over kept-alive TLS, to three
idle nodes. A command's time includes the start of its process.
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys

import numpy as np
import uvloop
from interface_recovery import RECOVERY_TIMEOUT_SECONDS, measure_recovery
from interface_support import (
    create_session,
    generate_fleet,
    generate_shaped_upload,
    print_times,
    record_time,
    require_equal,
    use_cores,
)
from kernel import convert_to_arrays
from node_usage import open_cluster

import protoblend
from protoblend.admin.client.api import AdminClient
from protoblend.protocol.blends import decode_blend
from protoblend.protocol.limits import CLASS_COUNT, MAX_DIMENSION
from protoblend.protocol.messages import JSON_MEDIA_TYPE, MSGPACK_MEDIA_TYPE, Receipt
from protoblend.protocol.uploads import (
    compute_upload_digest,
    encode_upload,
)
from protoblend.simulation.load.http_session import format_upload_path

# (class count, dimension): the smallest useful upload, a typical one and the largest allowed.
UPLOAD_SHAPES = [(1, 16), (9, 256), (CLASS_COUNT, MAX_DIMENSION)]
CALL_COUNT = 30
EVALUATE_CORE_COUNT = 8


def time_command(label, *words):
    with record_time(label):
        command = [sys.executable, "-m", "protoblend.cli", *map(str, words)]
        result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise SystemExit(f"{label} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def measure_startup(arguments):
    programs = {
        "python alone": "",
        "import SiteClient": "from protoblend import SiteClient",
        "first aggregate in a process": "import protoblend; protoblend.aggregate([[[1.]]], [[3]])",
    }
    for _ in range(arguments.repeats):
        time_command("protoblend --help", "--help")
        for label, program in programs.items():
            with record_time(label):
                subprocess.run([sys.executable, "-c", program], check=True)


def measure_aggregate(arguments):
    for site_count in 6, 200, arguments.sites:
        prototypes, is_present = convert_to_arrays(generate_fleet(site_count))
        expected = protoblend.aggregate(prototypes, 10 * is_present)
        for thread_count in [1, 8] * arguments.repeats:
            with record_time(f"aggregate, {site_count} sites, {thread_count} threads"):
                actual = protoblend.aggregate(
                    prototypes, 10 * is_present, thread_count=thread_count
                )
            np.testing.assert_array_equal(actual.blends, expected.blends)


def measure_evaluate(arguments):
    with use_cores(sorted(os.sched_getaffinity(0))[:EVALUATE_CORE_COUNT]):
        for site_count in [6, arguments.sites] * arguments.repeats:
            time_command(f"evaluate, {site_count} sites", "evaluate", "--sites", site_count)


async def measure_http(local, admin, arguments):
    """Each time includes the client's encoding or decoding."""
    tokens = await admin.change_sites(["http-1", "http-2"])
    sessions = [create_session(local, kind) for kind in (MSGPACK_MEDIA_TYPE, JSON_MEDIA_TYPE)]
    for session in sessions * len(local.cluster.urls):
        await session.send_until_answered("http-1", tokens["http-1"], "/v1/rounds/current")
    for shape in UPLOAD_SHAPES:
        round_number = (await admin.get_current_round()).round
        for sequence in range(1, CALL_COUNT + 1):
            for session, (site_id, token) in zip(sessions, tokens.items(), strict=True):
                upload = generate_shaped_upload(shape)
                path = format_upload_path(site_id, round_number, sequence)
                with record_time(f"upload {shape}, {session.media_type.partition('/')[2]}"):
                    body = encode_upload(upload, session.media_type)
                    attempt = await session.send_until_answered(site_id, token, path, body)
                digest = session.decode_answer(attempt, Receipt).digest
                require_equal(digest, compute_upload_digest(upload), f"the digest of {path}")
        await admin.close_round()
        blends = set()
        for session in sessions * CALL_COUNT:
            with record_time(f"blend {shape}, {session.media_type.partition('/')[2]}"):
                attempt = await session.send_until_answered(
                    "http-1", tokens["http-1"], "/v1/sites/http-1/blend"
                )
                blends.add(decode_blend(attempt.body, session.media_type))
        require_equal([len(blend.prototypes) for blend in blends], [4 * np.prod(shape)], "sizes")
    for session in sessions:
        await session.close()


async def measure_sdk(local, admin, arguments):
    """The blocking client, with its outbox on disk."""
    [(site_id, token)] = (await admin.change_sites(["sdk-1"])).items()
    options = {"ca": local.cluster.ca_path, "state_path": local.directory / "sdk-1.sqlite"}
    for shape in UPLOAD_SHAPES[1:] * arguments.repeats:
        with record_time("SDK open and connect"):
            client = protoblend.SiteClient(site_id, token, local.cluster.urls, **options)
            client.get_current_round()
        with client:
            for _ in range(CALL_COUNT):
                upload = generate_shaped_upload(shape)
                with record_time("SDK get_current_round"):
                    client.get_current_round()
                with record_time(f"SDK send_upload {shape}"):
                    receipt = client.send_upload(upload)
            await admin.close_round()
            with record_time(f"SDK wait_for_blend {shape}"):
                blend = client.wait_for_blend()
            require_equal(blend.round, receipt.round, "the blend's round")


async def measure_explain(local, admin, arguments):
    for site_count in 6, arguments.sites:
        uploads = generate_fleet(site_count)
        tokens = await admin.change_sites(uploads)
        round_number = (await admin.get_current_round()).round
        session, slots = create_session(local), asyncio.Semaphore(64)

        async def send_upload(site_id, token, path, body, session=session, slots=slots):
            async with slots:
                await session.send_until_answered(site_id, token, path, body)

        async with asyncio.TaskGroup() as group:
            for site_id, upload in uploads.items():
                path = format_upload_path(site_id, round_number, 1)
                body = encode_upload(upload)
                group.create_task(send_upload(site_id, tokens[site_id], path, body))
        await session.close()
        for age in "newest", "old":
            await admin.close_round()
            await asyncio.sleep(2)
            for site_id in list(uploads)[: arguments.repeats]:
                label = f"explain, {age} round of {site_count} sites"
                output = time_command(label, "explain", site_id, "--cluster", local.directory)
                require_equal(f"Blend of round {round_number} " in output, True, label)


async def measure_enroll(local, admin, arguments):
    """Every repeat adds new sites, so later ones meet a larger registry."""
    path, options = local.directory / "sites.csv", ("--cluster", local.directory, "--json")
    for repeat in range(arguments.repeats):
        for site_count in 1, arguments.enrolled_sites:
            site_ids = [f"new-{repeat}-{site_count}-{index}" for index in range(site_count)]
            path.write_text("\n".join(["site_id", *site_ids]))
            label = f"sites enroll, {site_count} sites"
            output = time_command(label, "sites", "enroll", "--file", path, *options)
            require_equal(list(json.loads(output)), site_ids, label)
        time_command("sites list", "sites", "list", *options)
        time_command("status", "status", *options)


LOCAL_SECTIONS = {
    "startup": measure_startup,
    "aggregate": measure_aggregate,
    "evaluate": measure_evaluate,
}
CLUSTER_SECTIONS = {
    "http": measure_http,
    "sdk": measure_sdk,
    "explain": measure_explain,
    "recovery": measure_recovery,
    "enroll": measure_enroll,
}


async def measure_cluster(local, sections, arguments):
    async with AdminClient(local.cluster) as admin:
        await admin.update_settings(round_interval_seconds=RECOVERY_TIMEOUT_SECONDS)
        await admin.close_round()
        for measure_section in sections:
            await measure_section(local, admin, arguments)
            print_times()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.set_defaults(cluster=None, nodes=3, workers=0, node_python=sys.executable)
    parser.add_argument("--cores-per-node", type=int, help="pin each node to this many cores")
    names = [*LOCAL_SECTIONS, *CLUSTER_SECTIONS]
    parser.add_argument("--sections", nargs="+", choices=names, default=names)
    parser.add_argument("--sites", type=int, default=4000, help="in the large fleet")
    parser.add_argument("--enrolled-sites", type=int, default=100_000)
    parser.add_argument("--retained-rounds", type=int, nargs="+", default=[1, 48])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for name, measure_section in LOCAL_SECTIONS.items():
        if name in arguments.sections:
            measure_section(arguments)
            print_times()
    if sections := [
        value for name, value in CLUSTER_SECTIONS.items() if name in arguments.sections
    ]:
        with open_cluster(arguments) as local:
            uvloop.run(measure_cluster(local, sections, arguments))


if __name__ == "__main__":
    main()
