"""A node's `TableLoader` on the real state machine, with uploads in memory."""

from types import SimpleNamespace

import numpy as np

from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.sites import SiteRecord
from protoblend.protocol.admin import Cohort
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.sketches import compute_sketch
from protoblend.protocol.uploads import compute_digest, create_upload, encode_canonical
from protoblend.replication.voters import Membership
from protoblend.reporting.report.recorder import OutcomeRecorder
from protoblend.reporting.site_table import Enrollment, TableBuilder
from protoblend.reporting.summaries import Summarizer, summarize_uploads
from protoblend.reporting.table_loader import TableLoader
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.results import RoundResults
from protoblend.rounds.shards import NO_SHARDS


def create_site_upload(room_type, classes=(), space="test", **status):
    tags = {f"protoblend.{name}": str(value) for name, value in status.items()}
    prototypes = np.ones((len(classes), 4))
    return create_upload(
        space, classes, [9] * len(classes), prototypes, tags | {"room_type": room_type}
    )


def create_table(uploads, round_number=1, silent_count=0):
    """The sites are `site-0000` and so on: one for each of `uploads`, then the silent ones."""
    count = len(uploads) + silent_count
    is_present = np.arange(count) < len(uploads)
    sites = Enrollment(
        np.array([f"site-{index:04}" for index in range(count)], np.bytes_),
        np.zeros(count, np.int32),
        np.ones(count, bool),
        np.zeros(count, bool),
        round_number * is_present,
    )
    builder = TableBuilder(sites, None, np.full(count, -1))
    builder.add_summaries([summarize_uploads(np.arange(len(uploads)), uploads)])
    return builder.build_table(round_number, 1, is_present, [Cohort()])


class MemoryCluster:
    def __init__(self, **settings):
        self.state = create_initial_state(
            RoundSettings(**settings), Membership(voters={}), 0.0, None
        )
        self.state.raise_versions(commands.NEWEST_VERSIONS)
        self.state.start_round(1, 0.0, 600.0)
        self.time = 0.0
        self._payloads = {}

    def enroll_sites(self, site_ids):
        self.state.sites.update(dict.fromkeys(site_ids, SiteRecord(1)))
        self.state.admin_request_ids.append(commands.create_request_id())

    def commit_uploads(self, uploads, sequence=0):
        state, number, fields = self.state, self.state.round, {}
        for key, upload in {id(upload): upload for upload in uploads.values()}.items():
            payload = encode_canonical(upload)
            self._payloads[digest := compute_digest(payload)] = payload
            fields[key] = {"digest": digest, "sketch": compute_sketch(upload), "space_key": "a/4"}
        receipts = [
            commands.NewReceipt(
                site_id=site_id, sequence=sequence, token_generation=1, **fields[id(upload)]
            )
            for site_id, upload in uploads.items()
        ]
        epoch = state.membership.epoch
        state.apply(commands.CommitReceipts(epoch=epoch, round=number, new=receipts, unchanged=[]))

    def run_round(self, uploads, duration_seconds=600.0):
        """Commit `uploads`, close the round and return its number."""
        self.commit_uploads(uploads)
        state, number = self.state, self.state.round
        self.time += duration_seconds
        state.apply(commands.CloseRound(round=number, closed_at=self.time, is_scheduled=True))
        return number

    async def record_round(self, node, uploads, duration_seconds=600.0):
        """Run a round, commit its summary, and return `node`'s table."""
        number = self.run_round(uploads, duration_seconds)
        self.state.apply(await node.recorder.create_command(number, self.time))
        return await node.tables.load_table(number)

    def start_node(self, shards=NO_SHARDS, other_nodes=(), file=None):
        """The node computes `shards`, and counts the uploads that it reads in `read_count`."""
        state = self.state
        node = SimpleNamespace(
            read_count=0, is_responsive=True, follower=SimpleNamespace(state=state)
        )

        async def read_uploads(keys, retain):
            node.read_count += len(keys)
            return {digest: self._payloads[digest] for _, digest in keys}

        async def get_receipts(round_number):
            return state.unsealed_rounds[round_number]

        async def find_read_order(payload_rounds, digests):
            return payload_rounds.argsort()

        async def call_all(method, request, *_):
            nodes = (other for other in other_nodes if other.is_responsive)
            return {i: await other.methods[method](request) for i, other in enumerate(nodes)}

        def get_live_job():
            return SimpleNamespace(round=state.newest_closed_round, assigned_shards=shards)

        archive = SimpleNamespace(get_receipts=get_receipts)
        node.follower.read_uploads, node.follower.find_read_order = read_uploads, find_read_order
        inputs = RoundInputs(node.follower, archive, None)
        node.results = RoundResults(SimpleNamespace(get_live_job=get_live_job), None, inputs)
        live_nodes = SimpleNamespace(call_all=call_all, list_addresses=lambda: other_nodes)
        node.summarizer = Summarizer(node.results, live_nodes)
        file = file or SimpleNamespace(read_content=lambda: None, start_write=lambda _: None)
        node.tables = TableLoader(node.follower, node.results, node.summarizer, live_nodes, file)
        node.methods = {
            "summarize-uploads": node.summarizer.summarize_own_uploads,
            "read-absent-sites": node.tables.get_absent_sites,
        }
        node.recorder = OutcomeRecorder(node.follower, node.results, node.tables, lambda: True)
        return node
