"""One process of the open-loop upload driver. It costs a fraction of what a node spends."""

import asyncio
import collections
import gc
import hashlib
import itertools
import math
import random
import resource
import struct
import time
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import aiofastnet
import httptools
import msgspec
import uvloop

from protoblend.protocol.deltas import BASE_UPLOAD_HEADER, UPLOAD_DIGEST_HEADER, encode_delta
from protoblend.protocol.limits import MAX_UPLOADS_PER_SITE_AND_ROUND
from protoblend.protocol.uploads import encode_canonical
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from protoblend.site.client.tls import create_ssl_context

# For each node. Without the first limit, a driver would spend its core on handshakes.
MAX_HANDSHAKE_COUNT = 2
MAX_WAITING_COUNT = 500
TIMEOUT_SECONDS = 10
# One site in this many also waits for its blend.
POLL_STRIDE = 10


@dataclass
class Results:
    # Digests by round, site and sequence.
    receipts: dict = field(default_factory=dict)
    # (monotonic time of the receipt, seconds since the scheduled arrival)
    acknowledgements: list = field(default_factory=list)
    refusal_seconds: list = field(default_factory=list)
    failure_counts: collections.Counter = field(default_factory=collections.Counter)
    # (round, monotonic time at which the blend arrived)
    blends: list = field(default_factory=list)
    poll_counts: collections.Counter = field(default_factory=collections.Counter)
    opened_connection_count: int = 0
    cpu_seconds: float = 0.0


class Site:
    """Its uploads differ in their last value, so a body and its digest cost almost nothing."""

    def __init__(self, index, site_id, token, kind, size):
        # The round and sequence of the latest receipt.
        self.base_key = None
        self._kind = kind
        self.site_id, self.polls = site_id, index % POLL_STRIDE == 0
        upload = generate_upload(UploadRecipe(0, index, 0, size))
        names = ("space", "classes", "sample_counts", "tags", "prototypes")
        body = msgspec.msgpack.encode({name: getattr(upload, name) for name in names})
        self._body_start = body[:-4]
        self._hash = hashlib.sha256(encode_canonical(upload)[:-4])
        last_value = struct.pack("<f", 1)
        self._delta = encode_delta(
            body[:-4] + last_value, encode_canonical(upload)[:-4] + last_value
        )
        self._headers = (
            f" HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
            "Accept: application/msgpack\r\n"
        )

    def build_upload(self, round_number, sequence):
        """Return the request and the digest that its receipt must have."""
        value = (round_number % 64 * 64 + sequence + 1) / 4096 if self._kind == "new" else 1
        digest = self._hash.copy()
        digest.update(last_value := struct.pack("<f", value))
        headers, parts = self._headers, (self._body_start, last_value)
        if self._kind == "deltas" and self.base_key:
            headers += "{}: {}/{}\r\n".format(BASE_UPLOAD_HEADER, *self.base_key)
            headers += f"{UPLOAD_DIGEST_HEADER}: {digest.hexdigest()}\r\n"
            parts = (self._delta,)
        head = (
            f"PUT /v1/sites/{self.site_id}/rounds/{round_number}/uploads/{sequence}{headers}"
            "Content-Type: application/msgpack\r\n"
            f"Content-Length: {sum(map(len, parts))}\r\n\r\n"
        )
        return b"".join((head.encode(), *parts)), digest.hexdigest()

    def build_poll(self, round_number):
        path = f"/v1/sites/{self.site_id}/blend?after={round_number - 1}&wait=120"
        return f"GET {path}{self._headers}\r\n".encode()

    def build_round_request(self):
        return f"GET /v1/rounds/current{self._headers}\r\n".encode()


class Connection(asyncio.Protocol):
    def __init__(self, pool):
        self._pool = pool
        self._parser = httptools.HttpResponseParser(self)
        self._body, self._on_response = b"", None

    def send_request(self, request, on_response):
        """`on_response` gets the status, which is 0 if the connection is lost, and the body."""
        self._on_response = on_response
        self.transport.write(request)

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, error):
        if self._on_response:
            self._on_response(0, b"")

    def data_received(self, data):
        self._parser.feed_data(data)

    def on_body(self, chunk):
        self._body += chunk

    def on_message_complete(self):
        on_response, body, self._on_response, self._body = self._on_response, self._body, None, b""
        if self._parser.should_keep_alive():
            self._pool.release_connection(self)
        on_response(self._parser.get_status_code(), body)


class ConnectionPool:
    """The connections to one node. A request takes the first that is idle or newly opened."""

    connection_type = Connection

    def __init__(self, url, context):
        self.opened_count = 0
        self._url, self._context = urlsplit(url), context
        self._idle_connections, self._requests = collections.deque(), collections.deque()
        self._handshakes = set()

    def send_request(self, request, on_response):
        while self._idle_connections:
            if not (connection := self._idle_connections.popleft()).transport.is_closing():
                connection.send_request(request, on_response)
                return
        if len(self._requests) >= MAX_WAITING_COUNT:
            on_response(0, b"")
            return
        self._requests.append((request, on_response))
        if len(self._handshakes) < MAX_HANDSHAKE_COUNT:
            self._handshakes.add(task := asyncio.create_task(self._add_connection()))
            task.add_done_callback(self._handshakes.discard)

    def release_connection(self, connection):
        if self._requests:
            connection.send_request(*self._requests.popleft())
        else:
            self._idle_connections.append(connection)

    async def open_connection(self):
        _, connection = await aiofastnet.create_connection(
            asyncio.get_running_loop(),
            lambda: self.connection_type(self),
            *(self._url.hostname, self._url.port),
            ssl=self._context,
        )
        return connection

    async def _add_connection(self):
        try:
            self.release_connection(await self.open_connection())
            self.opened_count += 1
        except OSError:
            if self._requests:
                self._requests.popleft()[1](0, b"")


class Driver:
    """Changes node with every request."""

    def __init__(self, urls, ca_path, sites, round_number):
        self.results = Results()
        self._sites = [Site(*site) for site in sites]
        context = create_ssl_context(ca_path)
        self._pool_list = [ConnectionPool(url, context) for url in urls]
        self._pools = itertools.cycle(self._pool_list)
        self._pending_count = 0
        # Uneven traffic: the site of rank r has weight 1 / sqrt(r), up to the limit for a round.
        self._schedule = [
            (site, sequence)
            for _, _, site, sequence in sorted(
                ((sequence + random.random()) * math.sqrt(rank), rank, site, sequence)
                for rank, site in enumerate(self._sites, 1)
                for sequence in range(MAX_UPLOADS_PER_SITE_AND_ROUND)
            )
        ]
        self._start_round(round_number)

    async def open_connections(self, count):
        """Each presents a token once, as the connection of a running site has."""

        async def open_connection(pool):
            connection, answered = await pool.open_connection(), asyncio.Event()
            request = random.choice(self._sites).build_round_request()
            connection.send_request(request, lambda status, body: answered.set())
            await answered.wait()

        for start in range(0, count, 32):
            pools = itertools.islice(self._pools, min(32, count - start))
            await asyncio.gather(*map(open_connection, pools))

    async def send_uploads(self, start_time, rate, seconds):
        await asyncio.sleep(start_time - time.monotonic())
        cpu_seconds, due_time, end_time = time.process_time(), start_time, start_time + seconds
        while due_time < end_time:
            for _ in range(64):
                if due_time > min(time.monotonic(), end_time):
                    break
                self._send_upload(due_time)
                due_time += random.expovariate(rate)
            await asyncio.sleep(0 if due_time < time.monotonic() else 0.001)
            if time.monotonic() > end_time + 1:
                self.results.failure_counts["driver too slow"] += round(
                    (end_time - due_time) * rate
                )
                break
        self.results.cpu_seconds = time.process_time() - cpu_seconds
        while self._pending_count and time.monotonic() < end_time + TIMEOUT_SECONDS:
            await asyncio.sleep(0.05)
        self.results.failure_counts["timeout"] += self._pending_count
        self.results.opened_connection_count = sum(pool.opened_count for pool in self._pool_list)

    def _start_round(self, round_number):
        self._round, self._queue = round_number, collections.deque(self._schedule)
        self._polling_sites = set()

    def _send_upload(self, due_time):
        if not self._queue:
            self.results.failure_counts["round is full"] += 1
            return
        (site, sequence), round_number = self._queue.popleft(), self._round
        request, digest = site.build_upload(round_number, sequence)

        def handle_response(status, body):
            now, results = time.monotonic(), self.results
            self._pending_count -= 1
            if status in (200, 201):
                key = round_number, site.site_id, sequence
                expected = dict(zip(("round", "site_id", "sequence"), key, strict=True))
                if msgspec.msgpack.decode(body) != expected | {"digest": digest}:
                    results.failure_counts["WRONG RECEIPT"] += 1
                results.receipts[key], site.base_key = digest, (round_number, sequence)
                results.acknowledgements.append((now, now - due_time))
                if site.polls and round_number == self._round and site not in self._polling_sites:
                    self._polling_sites.add(site)
                    results.poll_counts[round_number] += 1
                    self._poll_blend(site, round_number)
                return
            problem = msgspec.json.decode(body) if status else {"code": "no connection"}
            results.failure_counts[problem["code"]] += 1
            if status == 503:
                results.refusal_seconds.append(now - due_time)
            if problem.get("open_round", 0) > self._round:
                self._start_round(problem["open_round"])
            elif round_number == self._round:
                self._queue.append((site, sequence))

        self._pending_count += 1
        self._send_request(request, handle_response)

    def _poll_blend(self, site, round_number):
        def handle_response(status, body):
            if status == 200 and msgspec.msgpack.decode(body)["round"] >= round_number:
                self.results.blends.append((round_number, time.monotonic()))
            else:
                asyncio.get_running_loop().call_later(0.1, self._poll_blend, site, round_number)

        self._send_request(site.build_poll(round_number), handle_response)

    def _send_request(self, request, on_response):
        next(self._pools).send_request(request, on_response)


async def verify_manifests(admin, results):
    await admin.close_round()
    receipts = {key: digest for part in results for key, digest in part.receipts.items()}
    listed = {}
    for round_number in {key[0] for key in receipts}:
        manifest = await admin.get_manifest(round_number)
        rows = zip(manifest.site_ids, manifest.sequences, manifest.get_all_digests(), strict=True)
        listed |= {(round_number, site, sequence): digest.hex() for site, sequence, digest in rows}
    has_wrong_receipt = any(part.failure_counts["WRONG RECEIPT"] for part in results)
    if has_wrong_receipt or not receipts.items() <= listed.items():
        raise SystemExit("a receipt differs from its upload or from its round's manifest")


def run_driver(pipe, connection_count, rate, seconds, *driver_arguments):
    """Report readiness on `pipe`, receive the start time, and send the `Results`."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    gc.disable()

    async def drive():
        driver = Driver(*driver_arguments)
        await driver.open_connections(connection_count)
        pipe.send(None)
        await driver.send_uploads(pipe.recv(), rate, seconds)
        pipe.send(driver.results)

    uvloop.new_event_loop().run_until_complete(drive())
