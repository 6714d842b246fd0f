"""Show that the load test's checks can fail: a proxy corrupts the answers of a few sites.

    python -m benchmarks.fleet_load.prove_checks [--node-python PYTHON]

Each defect affects one site. The exit status is 1 unless each is reported for its site, no other
site is reported, and a latency includes the refusals that preceded its receipt.
"""

import asyncio
import contextlib
import functools
import hashlib
import re
import ssl
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from benchmarks.fleet_load.__main__ import parse_arguments, run_test
from benchmarks.fleet_load.figures import get_first_receipts
from benchmarks.node_usage import open_cluster
from protoblend.protocol.uploads import compute_upload_digest, decode_upload

# The defect of the site with each index, and the violation that it must cause.
DEFECTS = {
    "altered_receipt": "wrong_receipt",
    "duplicate_is_new": "wrong_duplicate",
    "receipt_without_upload": "lost_upload",
    "refusal_of_stored_upload": "phantom_upload",
    "receipt_for_stale_upload": "stale_upload_accepted",
    "blend_of_other_site": "invalid_blend",
    "older_blend": "version_went_back",
    "altered_input_digest": "partial_round",
    "altered_support": "wrong_blend",
    "second_blend_differs": "closed_round_changed",
    "withheld_blend": "late_blend",
    "altered_definition": "wrong_definition",
    "refused_at_first": None,
}
# The run closes a new cluster's round 1. A lost or phantom upload makes every blend of its round
# wrong, so those defects occur only in this round, and the blends' defects count only in the next.
FIRST_ROUND = 2
REFUSAL_SECONDS = 2
MSGPACK = "application/msgpack"
first_upload_times = []


def apply_upload_defect(defect, path, request_body, status, body):
    """Return the status and body of the response. A `status` of None precedes the forwarding."""
    _, _, _, site_id, _, round_number, _, sequence = path.split("/")
    digest = compute_upload_digest(decode_upload(request_body, MSGPACK))
    receipt = {"site_id": site_id, "round": int(round_number), "sequence": int(sequence)}
    match defect, status:
        case "altered_receipt", 201:
            return 201, receipt | {"digest": hashlib.sha256().hexdigest()}
        case ("duplicate_is_new", 200) | ("receipt_for_stale_upload", 410):
            return 201, receipt | {"digest": digest}
        case "receipt_without_upload", None if int(round_number) == FIRST_ROUND:
            return 200, receipt | {"digest": digest}
        case "refusal_of_stored_upload", 201 if int(round_number) == FIRST_ROUND:
            return 410, b'{"code":"round_closed"}'
        case "refused_at_first", None:
            first_upload_times.append(time.monotonic())
            if first_upload_times[-1] < first_upload_times[0] + REFUSAL_SECONDS:
                return 503, b'{"code":"overloaded"}'
    return status, body


def apply_definition_defect(defect, path, request_body, status, body):
    if (defect, status) == ("altered_definition", 200):
        return status, msgspec.msgpack.decode(body) | {"value": "other"}
    return status, body


def refuse_delta(defect, path, request_body, status, body):
    return 409, b'{"code":"base_upload_missing"}'


def apply_blend_defect(defect, path, request_body, status, body):
    if status != 200:
        return status, body
    blend = msgspec.msgpack.decode(body)
    match defect, "after=" in path:
        case "blend_of_other_site", False:
            blend["site_id"] = "another-site"
        case "older_blend", False:
            blend["round"] -= 1
        case "altered_input_digest", _:
            blend["input_digest"] = hashlib.sha256().hexdigest()
        case ("altered_support", _) | ("second_blend_differs", False):
            blend["support"].append(1.0)
        case "withheld_blend", _:
            return 503, b'{"code":"unavailable"}'
    return status, blend


async def read_message(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    size = re.search(rb"(?i)content-length: (\d+)", head)
    return head, await reader.readexactly(int(size[1]) if size else 0)


async def proxy_connection(node, context, reader, writer):
    node_reader, node_writer = await asyncio.open_connection(node.host, node.port, ssl=context)
    with (
        contextlib.suppress(asyncio.IncompleteReadError, OSError, asyncio.CancelledError),
        contextlib.closing(writer),
        contextlib.closing(node_writer),
    ):
        while True:
            head, request_body = await read_message(reader)
            path = head.split()[1].decode()
            site = re.match(r"/v1/sites/load-(\d+)", path)
            defect = dict(enumerate(DEFECTS)).get(int(site[1])) if site else None
            function = apply_upload_defect if request_body else apply_blend_defect
            if path.endswith("/space-definition"):
                function = apply_definition_defect
            elif b"Protoblend-Base-Upload" in head and defect:
                # The driver then sends the whole body, which the defects can decode.
                function = refuse_delta
            apply_defect = functools.partial(function, defect, path, request_body)
            status, body = apply_defect(None, b"") if defect else (None, b"")
            if status is None:
                node_writer.write(head + request_body)
                head, body = await read_message(node_reader)
                if not defect:
                    writer.write(head + body)
                    continue
                status, body = apply_defect(int(head.split()[1]), body)
            body = body if isinstance(body, bytes) else msgspec.msgpack.encode(body)
            writer.write(
                b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)
            )


async def run_behind_proxies(arguments, local, directory):
    client_context, ports = ssl.create_default_context(cafile=local.cluster.ca_path), []
    for node in local.cluster.nodes:
        bundle = local.cluster.get_bundle_directory(node.name)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(bundle / "server.pem", bundle / "server.key")
        handler = functools.partial(proxy_connection, node, client_context)
        server = await asyncio.start_server(handler, "127.0.0.1", 0, ssl=context)
        ports.append(server.sockets[0].getsockname()[1])
    return await run_test(arguments, local, directory, ports)


def main():
    words = ["--sites=60", "--interval=10", "--replay-fraction=1", "--blend-timeout=8"]
    words += ["--schedule=window", "--join-fraction=0"]
    arguments = parse_arguments(words + sys.argv[1:])
    with open_cluster(arguments) as local, tempfile.TemporaryDirectory() as directory:
        test = uvloop.run(run_behind_proxies(arguments, local, Path(directory)))
    reported = {
        (rule, int(site[1]))
        for rule, detail in test.findings
        if (site := re.search(r"load-(\d+)", detail))
        and not (rule in ("wrong_blend", "partial_round") and f"round {FIRST_ROUND} " in detail)
    }
    results = {
        f"{defect} causes {rule}": (rule, index) in reported
        for index, (defect, rule) in enumerate(DEFECTS.items())
        if rule
    }
    results["no other site is reported"] = all(index < len(DEFECTS) - 1 for _, index in reported)
    receipts = get_first_receipts(test.output, FIRST_ROUND)
    receipt = receipts[receipts["site_index"] == len(DEFECTS) - 1][0]
    results["a latency counts refusals"] = receipt["time"] - receipt["due_time"] >= REFUSAL_SECONDS
    for name, has_passed in results.items():
        print(f"{'ok' if has_passed else 'FAILED':6} {name}")
    sys.exit(not all(results.values()))


if __name__ == "__main__":
    main()
