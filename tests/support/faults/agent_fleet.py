"""Real agent processes that are killed and lose their tokens, as a history for the checker.

The checker knows no tokens, so that rule is applied here: after a withdrawal has returned, no node
commits an upload or serves a blend with the old token, and no node refuses a current one.
"""

import asyncio
import collections
import contextlib
import itertools
import pickle
import random
import sys
import time
import zlib
from asyncio.subprocess import PIPE

from protoblend.admin.errors import AdminError
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.protocol.uploads import decode_upload, encode_canonical, encode_upload
from protoblend.runtime.files import write_file
from protoblend.simulation.history.files import History
from protoblend.simulation.history.recorder import Recorder
from protoblend.simulation.history.records import Batch, Header, Operation, ProcessSummary
from protoblend.simulation.load.http_session import RoundRobinSession, format_upload_path
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from protoblend.site.client.tls import create_ssl_context
from protoblend.site.client.transport import Attempt
from tests.support.agent_rows import draw_features, format_rows

LABELS = [0, 1, 2, 3] * 6
_UNLABELLED_ROW_COUNT = 300
_FINAL_LOOKUP_CODES = (ErrorCode.RECEIPT_NOT_FOUND, ErrorCode.RECEIPT_EXPIRED)
_DEFINITION_SUFFIX = "/space-definition"
# Above every sequence that an agent uses.
_STOLEN_SEQUENCE = 10**9
# What a log entry lacks if its process was killed, or its request was cancelled.
_UNANSWERED = {"status": None, "headers": {}, "body": b"", "error": "cancelled"}


async def call_until_answered(call, *arguments):
    while True:
        with contextlib.suppress(ProblemError, AdminError):
            return await call(*arguments)
        await asyncio.sleep(0.5)


class Agent:
    def __init__(self, site_id, directory):
        self.site_id = site_id
        self.directory = directory
        self.token_path = directory / "token"
        # None from the start of a revocation until the next token.
        self.token = None
        self.process = None
        # (start, end) on the monotonic clock. A period without a token is also one offline.
        self.offline_periods = []
        self.tokenless_periods = []

    def set_token(self, token):
        self.token = token
        write_file(self.token_path, token.encode())

    def read_attempts(self):
        """Yield the logged requests, with each delta expanded against the upload it names."""
        entries = collections.defaultdict(dict)
        with (self.directory / "requests").open("rb") as file:
            while file.peek(1):
                request_id, fields = pickle.load(file)
                entries[request_id] |= fields
        payloads = {}
        for entry in entries.values():
            if headers := entry.pop("sent"):
                base = payloads[headers["Protoblend-Base-Upload"]]
                entry["request_body"] = zlib.decompressobj(zdict=base).decompress(
                    entry["request_body"]
                )
            if (body := entry["request_body"]) and not entry["path"].endswith(_DEFINITION_SUFFIX):
                round_text, _, sequence_text = entry["path"].split("/")[-3:]
                upload = decode_upload(body, MSGPACK_MEDIA_TYPE)
                payloads[f"{round_text}/{sequence_text}"] = encode_canonical(upload)
            fields = _UNANSWERED | {"finished_monotonic": entry["started_monotonic"]} | entry
            yield Attempt(site_id=self.site_id, started_at=0, finished_at=0, **fields), headers


class AgentFleet:
    def __init__(self, admin, cluster, directory, agent_count, seed):
        self.history = History(directory / "history")
        self.violations = []
        # The evidence that each kind of event took place.
        self.counts = collections.Counter()
        self.agents = [Agent(f"agent-{i}", directory / f"agent-{i}") for i in range(agent_count)]
        self._admin = admin
        self._cluster = cluster
        self._random = random.Random(seed)
        self._seeds = itertools.count(seed)
        self._ssl_context = create_ssl_context(cluster.ca_path)
        self._clock_offset = time.time() - time.monotonic()
        self._recorder = Recorder(self.history.get_part(0), self._clock_offset)
        self._probes = []

    @contextlib.asynccontextmanager
    async def run_agents(self):
        """The block must end with a majority reachable, and after the agents' latest blends."""
        self.history.create_directory()
        settings = await self._admin.get_settings()
        first_round = await self.get_open_round()
        tokens = await self._admin.change_sites(agent.site_id for agent in self.agents)
        try:
            for agent in self.agents:
                agent.directory.mkdir()
                agent.set_token(tokens[agent.site_id])
            await asyncio.gather(*map(self._start_agent, self.agents))
            yield
            last_round = await self.get_open_round() - 2
        finally:
            await asyncio.gather(*map(self._kill_agent, self.agents))
        finished_at = self._recorder.get_time()
        await asyncio.gather(*self._probes)
        await self._write_records()
        for round_number in range(first_round, await self.get_open_round()):
            self.history.write_manifest(await self._admin.get_manifest(round_number))
        summary = dict.fromkeys(ProcessSummary.__struct_fields__[:-1], 1)
        header = Header(
            scenario="agents",
            settings=settings,
            first_round=first_round,
            first_measured_round=first_round,
            last_round=last_round,
            finished_at=finished_at,
            processes=[ProcessSummary(**summary)],
        )
        self.history.write_header(header)

    async def get_open_round(self):
        return (await call_until_answered(self._admin.get_current_round)).round

    async def send_rows(self, agent):
        """Add labels, except on every third agent, and wait until the other rows are counted."""
        labels = LABELS if self.agents.index(agent) % 3 else []
        counts = self._random.choices(LABELS, k=_UNLABELLED_ROW_COUNT)
        features = draw_features([*labels, *counts], next(self._seeds))
        text = format_rows(features, [*labels, *[None] * len(counts)], has_header=False)
        agent.process.stdin.write(text.encode())
        for count in counts:
            line = await agent.process.stdout.readline()
            assert line, f"{agent.site_id} has exited"
            if labels and abs(int(line.split(b",")[2]) - count) > 1:
                self.violations.append(f"{agent.site_id} printed {line} for {count} people")
        self.counts["rows"] += len(counts)

    async def restart_agent(self, agent):
        started_at = time.monotonic()
        await self._kill_agent(agent)
        await self._start_agent(agent)
        agent.offline_periods.append((started_at, time.monotonic()))
        self.counts["kills"] += 1

    async def replace_token(self, agent):
        """Revoke the token, try it on every node, then issue a new one and try that."""
        started_at, old_token, agent.token = time.monotonic(), agent.token, None
        change_sites, site_ids = self._admin.change_sites, [agent.site_id]
        await call_until_answered(change_sites, site_ids, "revoke")
        round_number = await self.get_open_round()
        body = encode_upload(generate_upload(UploadRecipe(0, 0, 0, "typical")))
        path = format_upload_path(agent.site_id, round_number, _STOLEN_SEQUENCE)
        self._probe_nodes(agent, old_token, path, body, is_current=False)
        self._probe_nodes(agent, old_token, f"/v1/sites/{agent.site_id}/blend", is_current=False)
        await asyncio.sleep(1)
        token = (await call_until_answered(change_sites, site_ids, "enroll"))[agent.site_id]
        self._probe_nodes(agent, token, "/v1/rounds/current", is_current=True)
        agent.set_token(token)
        agent.tokenless_periods.append((started_at, time.monotonic()))
        self.counts["revocations"] += 1

    def _probe_nodes(self, agent, token, path, body=None, *, is_current):
        """A paused node answers when it resumes, so the requests run in the background."""

        async def probe_node(url):
            session = RoundRobinSession([url], self._ssl_context, lambda attempt: None)
            attempt = await session.send_request(agent.site_id, token, path, body, 60)
            await session.close()
            self.counts[f"{'current' if is_current else 'old'} token {attempt.status}"] += 1
            is_accepted = attempt.status in (200, 201, 204)
            is_refused = attempt.status == 401 and agent.token == token
            if is_refused if is_current else is_accepted:
                detail = f"{attempt.status} to {attempt.method} {path} (is_current={is_current})"
                self.violations.append(f"{url} answered {detail}")

        self._probes += [asyncio.create_task(probe_node(url)) for url in self._cluster.urls]

    async def _start_agent(self, agent):
        directory = agent.directory
        command = [sys.executable, "-m", "tests.support.faults.recorded_agent"]
        command += [directory / "requests", "site", "run", "--site-id", agent.site_id]
        command += ["--url", ",".join(self._cluster.urls), "--ca", self._cluster.ca_path]
        command += ["--token-file", agent.token_path, "--state", directory / "state"]
        with (directory / "log").open("a") as log:
            agent.process = await asyncio.create_subprocess_exec(
                *command, "--tag", "room_type=bus", stdin=PIPE, stdout=PIPE, stderr=log
            )
        agent.process.stdin.write(format_rows(draw_features([], 0)).encode())
        await agent.process.stdout.readline()
        await self.send_rows(agent)

    async def _kill_agent(self, agent):
        if agent.process is not None and agent.process.returncode is None:
            agent.process.kill()
            await agent.process.wait()

    async def _write_records(self):
        recorder = self._recorder
        for agent in self.agents:
            for attempt, delta_headers in agent.read_attempts():
                self.counts["delta receipts"] += bool(delta_headers) and attempt.status == 201
                is_definition = attempt.path.endswith(_DEFINITION_SUFFIX)
                if attempt.request_body and not is_definition:
                    recorder.add_content(decode_upload(attempt.request_body, MSGPACK_MEDIA_TYPE))
                is_tokenless = any(
                    start < attempt.finished_monotonic and attempt.started_monotonic < end
                    for start, end in agent.tokenless_periods
                )
                # Every other 401 is reported.
                if not (attempt.status == 401 and is_tokenless):
                    (self._check_definition if is_definition else recorder.observe_attempt)(attempt)
        recorder.flush()
        tokens = {agent.site_id: agent.token for agent in self.agents}
        session = RoundRobinSession(self._cluster.urls, self._ssl_context, recorder.observe_attempt)
        for key in sorted(recorder.sent_keys):
            await session.send_until_answered(
                key[0], tokens[key[0]], format_upload_path(*key), final_codes=_FINAL_LOOKUP_CODES
            )
        await session.close()
        recorder.flush()
        part = self.history.get_part(0)
        exchanges = [exchange for batch in part.read_batches() for exchange in batch.exchanges]
        part.append_batch(Batch(operations=list(self._derive_operations(exchanges))), {})
        self.history.get_part(1).append_batch(Batch(), {})

    def _check_definition(self, attempt):
        """A history has no record for this route. All agents propose the same definition."""
        is_confirmed = attempt.status == 200 and attempt.body == attempt.request_body
        if not (is_confirmed or attempt.status in (None, 429, 503)):
            detail = f"{attempt.status} {attempt.body[:200]!r} to {attempt.path}"
            self.violations.append(f"{attempt.node_url} answered {detail}")

    def _derive_operations(self, exchanges):
        """An upload lasts from its first attempt until the site's next receipt for any upload."""
        for agent in self.agents:
            for period in agent.offline_periods + agent.tokenless_periods:
                yield Operation(
                    "offline", agent.site_id, *(at + self._clock_offset for at in period)
                )
            # Requests overlap, so their answers may arrive in any order. Only the model's counts.
            for line in (agent.directory / "requests.blends").read_text().splitlines():
                time_text, round_text = line.split()
                applied_at = float(time_text) + self._clock_offset
                yield Operation("blend", agent.site_id, applied_at, applied_at, int(round_text))
        start_times = {}
        uploads = (exchange for exchange in exchanges if exchange.kind == "upload")
        for upload in sorted(uploads, key=lambda upload: upload.finished_at):
            start_times.setdefault(upload.site_id, upload.started_at)
            if upload.is_success:
                period = start_times.pop(upload.site_id), upload.finished_at
                yield Operation("upload", upload.site_id, *period, upload.answer_round)
