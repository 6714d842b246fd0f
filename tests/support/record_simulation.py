"""A seeded simulation of the commit record's rules, without sockets, files or clocks.

Messages are delayed, repeated and lost. Nodes crash, lose power and lose their disks, writes fail,
the voters change, and several etcd leaders propose different entries for one index.
"""

import random

import msgspec

from protoblend.control.log.record.chain import (
    EMPTY_ENTRY,
    NULL_POSITION,
    Chain,
    Position,
    apply_frame,
    extend_digest,
)
from protoblend.control.log.record.rules import CommitRecord, EntryKind, RecordRead


def classify_entry(entry):
    """An entry is the digit of its kind, a unique number, and for a reconfiguration the voters."""
    return EntryKind(int(entry[:1]))


class Node:
    def __init__(self, simulation, name, is_worker):
        self.simulation, self.name, self.is_worker = simulation, name, is_worker
        self.disk_id = None if is_worker else f"{name}-0"
        # The frames on the disk, and how many of them are fsynced and are named by the head file.
        self.frames, self.synced_count, self.head_count = [], 0, 0
        self.restart()

    def restart(self):
        chain, durable_index, indexes = Chain(NULL_POSITION), -1, ()
        for count, frame in enumerate(self.frames, 1):
            chain, indexes = (
                apply_frame(chain, frame),
                (frame.confirmed_index, frame.published_index),
            )
            kept_index = min(durable_index, frame.start.log_index)
            durable_index = chain.last_index if count <= self.head_count else kept_index
        self.record = self.simulation.record_type(classify_entry)
        self.record.replace_chain(chain, durable_index, *indexes)
        self.record.disk_id = self.disk_id
        self.flush_end = None
        self.reads = []
        self.load_checkpoint(chain.base_index)

    def load_checkpoint(self, index):
        self.record.set_applied(*self.simulation.states[index])

    def start_flush(self):
        record, chain = self.record, self.record.chain
        stored_published_index = self.frames[-1].published_index if self.frames else 0
        if self.disk_id and not self.flush_end and record.needs_frame(stored_published_index):
            needs_base = record.durable_index < chain.base_index
            self.frames.append(record.create_frame(is_base=needs_base))
            self.flush_end = chain.get_position(chain.last_index)

    def finish_flush(self):
        if self.flush_end:
            self.synced_count = self.head_count = len(self.frames)
            self.record.set_durable(self.flush_end)
            self.flush_end = None

    def list_stored_positions(self):
        chain = Chain(NULL_POSITION)
        for frame in self.frames[: self.synced_count]:
            chain = apply_frame(chain, frame)
        return [chain.get_position(i) for i in range(chain.base_index, chain.last_index + 1)]


class Simulation:
    def __init__(self, seed, record_type=CommitRecord, read_type=RecordRead, hides_rollbacks=False):
        self.random = random.Random(seed)
        self.record_type, self.read_type = record_type, read_type
        self.hides_rollbacks = hides_rollbacks
        names = "abcde"[: self.random.choice([2, 3, 3, 3, 4, 5])]
        # By index, the position and the voters after each entry that any node has applied.
        self.states = [(Position(0, b"founding"), [f"{name}-0" for name in names])]
        self.last_published_index = self.entry_count = self.read_count = 0
        self.nodes = [Node(self, name, name == "w") for name in [*names, "w"]]
        self.histories = [{} for _ in range(self.random.choice([1, 2, 2, 3]))]
        self.messages, self.lost_ids = [], set()
        self.weights = {
            self.propose_entries: 6,
            self.send_request: 20,
            self.deliver_message: 40,
            Node.start_flush: 10,
            Node.finish_flush: self.random.choice([3, 10]),
            self.apply_entries: 12,
            self.start_read: 4,
            self.fail_flush: 1,
            self.crash_node: self.random.choice([0, 1, 3]),
            self.lose_disk: self.random.choice([0, 0, 0.2]) + hides_rollbacks,
            self.delete_entries: 0.5,
        }

    def run(self, step_count):
        paused = None
        for step in self.random.choices(list(self.weights), self.weights.values(), k=step_count):
            if self.random.random() < 0.02:
                paused = self.random.choice([None, *self.nodes])
            if (node := self.random.choice(self.nodes)) is not paused:
                step(node)
                self.finish_reads(node)

    def create_entry(self):
        self.entry_count += 1
        kind = self.random.choices([None, *EntryKind], [1, 5, 3, 1])[0]
        if kind is None:
            return EMPTY_ENTRY
        disk_ids = [node.disk_id for node in self.nodes if node.disk_id]
        voters = self.random.sample(disk_ids, max(len(disk_ids) - self.random.randrange(3), 2))
        return f"{kind.value} {self.random.random()} {' '.join(voters)}".encode()

    def propose_entries(self, node):
        history, index = self.random.choice(self.histories), node.record.chain.last_index
        if index < node.record.confirmed_index + 4:
            entry = history.setdefault(index + 1, self.create_entry())
            node.record.propose_entries(index, [entry])

    def send_request(self, node, receiver=None):
        record = node.record
        index = max(record.confirmed_index - self.random.choice([0, 0, 0, 3]), 0)
        receiver = receiver or self.random.choice(self.nodes[:-1])
        if receiver is not node:
            self.messages.append((receiver, record.create_message(index), node, list(node.reads)))

    def deliver_message(self, node):
        if pending := [item for item in self.messages if item[0] is node]:
            item = self.random.choice(pending)
            if self.random.random() < 0.95:
                self.messages.remove(item)
            if self.random.random() < 0.95:
                self.receive_message(*item)

    def receive_message(self, node, message, sender, reads):
        """`sender` is None for an answer. The size limit can cut a message after any entry."""
        if self.random.random() < 0.1:
            message = msgspec.structs.replace(message, entries=message.entries[:1])
        common = node.record.merge_message(message)
        assert not node.record.is_contradicted_by(message), "two nodes confirmed different entries"
        if sender:
            self.messages.append((sender, node.record.create_answer(message, common), None, reads))
            return
        for read, _ in reads:
            read.add_answer(message)
        if node.record.needs_checkpoint(message) and message.start.log_index < len(self.states):
            node.load_checkpoint(message.start.log_index)

    def apply_entries(self, node):
        record = node.record
        position, voters = self.states[record.applied_index]
        last_index = min(
            record.get_visible_index(), record.applied_index + self.random.randint(1, 4)
        )
        for index in range(record.applied_index + 1, last_index + 1):
            entry, previous_voters = record.chain.get_entry(index), voters
            position = Position(index, extend_digest(position.digest, index, entry))
            kind = classify_entry(entry) if entry else EntryKind.PLAIN
            if kind is EntryKind.RECONFIGURATION:
                voters = entry.decode().split()[2:]
            if index == len(self.states):
                self.states.append((position, voters))
                self.check_durability(position, previous_voters)
                self.last_published_index = index if kind else self.last_published_index
                self.check_publication()
            assert self.states[index] == (position, voters), "two nodes applied different entries"
        record.set_applied(position, voters)

    def check_durability(self, position, voters):
        holders = {node.disk_id for node in self.nodes if position in node.list_stored_positions()}
        count = len((holders | self.lost_ids).intersection(voters))
        assert 2 * count > len(voters), "an applied entry is not on a majority"

    def check_publication(self):
        """Every majority must tell a reader of the last published entry, also after crashes."""
        index = self.last_published_index
        voters = self.states[max(index - 1, 0)][1]
        holders = {n.disk_id for n in self.nodes if n.record.get_max_publication_index() >= index}
        count = len((holders | self.lost_ids).intersection(voters))
        assert 2 * count > len(voters), "a publication is not on a majority"

    def start_read(self, node):
        is_published_only = self.random.random() < 0.5
        min_index = self.last_published_index if is_published_only else len(self.states) - 1
        read = self.read_type(node.record, is_published_only=is_published_only)
        node.reads = [*node.reads[-3:], (read, min_index)]

    def finish_reads(self, node):
        for read, min_index in [item for item in node.reads if item[0].is_complete()]:
            assert node.record.get_visible_index() >= min_index, "a read missed an applied entry"
            node.reads.remove((read, min_index))
            self.read_count += 1

    def fail_flush(self, node):
        """The frame stays pending, so the next flush stores it too."""
        node.flush_end = None

    def crash_node(self, node):
        if self.random.random() < 0.5:
            # A power failure may drop the unsynced frames, and the head file's newest values.
            del node.frames[self.random.randint(node.synced_count, len(node.frames)) :]
            node.head_count = self.random.randint(0, node.head_count)
        node.restart()
        self.check_publication()

    def lose_disk(self, node):
        """The guard detects a rollback, so the node comes back under a new identifier."""
        if node.disk_id and self.hides_rollbacks:
            node.synced_count = node.head_count = min(node.head_count, max(len(node.frames) - 2, 0))
            del node.frames[node.head_count :]
        elif node.disk_id:
            self.lost_ids.add(node.disk_id)
            node.disk_id = f"{node.name}-{len(self.lost_ids)}"
            node.frames, node.synced_count, node.head_count = [], 0, 0
        node.restart()

    def delete_entries(self, node):
        node.record.delete_entries(node.record.applied_index - self.random.randrange(6))

    def exchange_without_faults(self):
        self.messages.clear()
        for node in self.nodes:
            node.finish_flush()
            node.start_flush()
            node.finish_flush()
            for receiver in self.nodes[:-1]:
                self.send_request(node, receiver)
            while self.messages:
                self.receive_message(*self.messages.pop())
            self.apply_entries(node)
            self.finish_reads(node)

    def check_liveness(self):
        """With every disk back, each node applies each entry that any node has, and reads."""
        for _ in range(200):
            self.exchange_without_faults()
            indexes = {(n.record.applied_index, n.record.chain.last_index) for n in self.nodes}
            if indexes == {(len(self.states) - 1,) * 2}:
                break
        else:
            raise AssertionError("an entry is never decided")
        for node in self.nodes:
            self.start_read(node)
        for _ in range(3):
            self.exchange_without_faults()
        assert not any(node.reads for node in self.nodes), "a read never ends"
