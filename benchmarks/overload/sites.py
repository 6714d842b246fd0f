"""One process of sites that hedge and retry as the SDK does, at a fraction of its CPU time."""

import asyncio
import collections
import gc
import logging
import random
import resource
import ssl
import time
from dataclasses import dataclass, field
from types import SimpleNamespace

import msgspec
import uvloop

from benchmarks import upload_driver
from protoblend.site.client import failover
from protoblend.site.client.requests import UPLOAD_TIMEOUT_SECONDS
from protoblend.site.client.routing import NodeRanking

_CONNECT_TIMEOUT_SECONDS = 10


@dataclass
class Results:
    # Digests by round, site and sequence.
    receipts: dict = field(default_factory=dict)
    failure_counts: collections.Counter = field(default_factory=collections.Counter)
    # The scheduled time of each upload and that of its receipt, in seconds from the start.
    uploads: list = field(default_factory=list)
    # By name and second.
    event_counts: collections.Counter = field(default_factory=collections.Counter)
    cpu_seconds: float = 0.0


class Connection(upload_driver.Connection):
    def on_message_begin(self):
        self.headers = {}

    def on_header(self, name, value):
        self.headers[name.decode().title()] = value.decode()


class Pool(upload_driver.ConnectionPool):
    """One site's idle connections to one node."""

    connection_type = Connection

    def take_connection(self):
        while self._idle_connections:
            if not (connection := self._idle_connections.pop()).transport.is_closing():
                return connection
        return None


class Client:
    """Has one upload at a time. The SDK's `RetryPlan` chooses the nodes and the delays."""

    def __init__(self, fleet, site, urls, context):
        self._fleet, self._site, self._sequence = fleet, site, 0
        self._ranking = NodeRanking(urls)
        self._pools = {url: Pool(url, context) for url in urls}

    async def connect_nodes(self):
        for url in self._ranking.rank_nodes()[:2]:
            connection, answered = await self._pools[url].open_connection(), asyncio.Event()
            connection.send_request(self._site.build_round_request(), lambda *_: answered.set())  # noqa: B023
            await answered.wait()
            self._ranking.record_connection(url)

    def start_upload(self, times):
        self._sequence += 1
        self._times, self._plan, self._busy_urls = times, failover.RetryPlan(self._ranking), []
        self._start_attempt()

    def _start_attempt(self):
        url, urls = self._plan.choose_node(self._busy_urls), self._busy_urls
        if url and len(urls) < failover.MAX_PARALLEL_ATTEMPTS:
            self._fleet.count_event("copies" if urls else "attempts")
            self._plan.record_start(url)
            urls.append(url)
            if connection := self._pools[url].take_connection():
                self._send_upload(url, connection, self._sequence)
            else:
                self._fleet.tasks.add(asyncio.create_task(self._connect_and_send(url)))
        next_url = self._plan.choose_node(urls) or url
        seconds = failover.MIN_HEDGE_DELAY_SECONDS
        if len(urls) > 1 or self._ranking.is_suspect(next_url):
            seconds = failover.MIN_SECOND_HEDGE_DELAY_SECONDS
        if not (self._ranking.is_connected(url) and self._ranking.is_connected(next_url)):
            seconds += failover.HANDSHAKE_ALLOWANCE_SECONDS
        self._timer = asyncio.get_running_loop().call_later(seconds, self._start_attempt)

    async def _connect_and_send(self, url):
        sequence, start_time = self._sequence, time.monotonic()
        self._fleet.count_event("handshakes")
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                connection = await self._pools[url].open_connection()
        except OSError:
            self._handle_failure(url, sequence, start_time, None, {}, b"", is_sent=False)
        else:
            if self._is_waiting(sequence):
                self._send_upload(url, connection, sequence)
            else:
                self._pools[url].release_connection(connection)
        self._fleet.tasks.discard(asyncio.current_task())

    def _is_waiting(self, sequence):
        return sequence == self._sequence and self._plan is not None

    def _send_upload(self, url, connection, sequence):
        def handle_response(status, body):
            timeout.cancel()
            if b"base_upload_missing" in body and self._is_waiting(sequence):
                self._site.base_key = None
                self._send_upload(url, self._pools[url].take_connection(), sequence)
                return
            if status not in (200, 201):
                headers = connection.headers if status else {}
                self._handle_failure(url, sequence, start_time, status or None, headers, body)
                return
            key = fleet.round, self._site.site_id, sequence
            expected = {"round": key[0], "site_id": key[1], "sequence": key[2], "digest": digest}
            fleet.results.failure_counts["WRONG RECEIPT"] += (
                msgspec.msgpack.decode(body) != expected
            )
            self._ranking.record_answer(url, None)
            if self._is_waiting(sequence):
                for overtaken_url in self._busy_urls[: self._busy_urls.index(url)]:
                    self._ranking.record_failure(overtaken_url)
                self._timer.cancel()
                fleet.results.receipts[key], self._plan = digest, None
                self._site.base_key = fleet.round, sequence
                self._times[1] = time.monotonic() - fleet.start_time
                fleet.idle_clients.append(self)

        fleet, start_time = self._fleet, time.monotonic()
        request, digest = self._site.build_upload(fleet.round, sequence)
        loop = asyncio.get_running_loop()
        timeout = loop.call_later(UPLOAD_TIMEOUT_SECONDS, connection.transport.abort)
        connection.send_request(request, handle_response)

    def _handle_failure(self, url, sequence, start_time, status, headers, body, is_sent=True):
        self._fleet.count_event("refusals" if b"overloaded" in body else "failures")
        if b"overloaded" not in body:
            detail = msgspec.json.decode(body)["detail"] if status else "no response"
            self._fleet.results.failure_counts[detail] += 1
        if status is None:
            self._ranking.record_failure(url)
        if not self._is_waiting(sequence):
            return
        seconds = time.monotonic() - start_time
        attempt = SimpleNamespace(
            node_url=url,
            status=status,
            headers=headers,
            body=body,
            duration_seconds=seconds,
            error="timeout" if not status and seconds >= _CONNECT_TIMEOUT_SECONDS else None,
        )
        delay_seconds = self._plan.record_failure(attempt, is_sent=is_sent)
        is_newest = self._busy_urls[-1] == url
        self._busy_urls.remove(url)
        if is_newest or not self._busy_urls:
            self._timer.cancel()
            self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._start_attempt)


class Fleet:
    def __init__(self, urls, sites, round_number):
        self.round, self.results, self.tasks = round_number, Results(), set()
        self.start_time, context = 0.0, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        # A verification would cost the driver more than the handshake costs the node.
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self._clients = [Client(self, upload_driver.Site(*site), urls, context) for site in sites]
        random.shuffle(self._clients)
        self.idle_clients = collections.deque(self._clients)

    def count_event(self, name):
        self.results.event_counts[name, int(time.monotonic() - self.start_time)] += 1

    async def prepare_sites(self, has_first_upload):
        """Open each site's connections to two nodes."""

        async def prepare_next_sites():
            for client in clients:
                await client.connect_nodes()
                if has_first_upload:
                    client.start_upload([0, 0])

        clients = iter(self._clients)
        if has_first_upload:
            self.idle_clients.clear()
        await asyncio.gather(*(prepare_next_sites() for _ in range(16)))
        while len(self.idle_clients) < len(self._clients):
            await asyncio.sleep(0.1)
        self.results.event_counts.clear()
        random.shuffle(self.idle_clients)

    async def send_uploads(self, start_time, phases):
        """`phases` has pairs of a rate and a duration. Arrivals are Poisson."""
        self.start_time, cpu_seconds, end_seconds = start_time, time.process_time(), 0
        for rate, duration_seconds in phases:
            due_seconds, end_seconds = end_seconds, end_seconds + duration_seconds
            while (due_seconds := due_seconds + random.expovariate(rate)) < end_seconds:
                delay_seconds = start_time + due_seconds - time.monotonic()
                if delay_seconds > 0 or len(self.results.uploads) % 64 == 0:
                    await asyncio.sleep(max(delay_seconds, 0.001))
                if self.idle_clients:
                    self.results.uploads.append(times := [due_seconds, float("inf")])
                    self.idle_clients.popleft().start_upload(times)
                else:
                    self.results.failure_counts["no idle site"] += 1
        await asyncio.sleep(1)
        self.results.cpu_seconds = time.process_time() - cpu_seconds


def run_sites(pipe, phases, has_first_upload, *fleet_arguments):
    """Report readiness on `pipe`, receive the round and the start time, and send the `Results`."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    gc.disable()
    logging.disable()

    async def run_fleet():
        fleet = Fleet(*fleet_arguments)
        await fleet.prepare_sites(has_first_upload)
        pipe.send(None)
        fleet.round, start_time = pipe.recv()
        await fleet.send_uploads(start_time, phases)
        pipe.send(fleet.results)

    uvloop.new_event_loop().run_until_complete(run_fleet())
