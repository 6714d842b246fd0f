"""The commit record's rules in a seeded simulation, which must also catch a defect in each rule."""

import os

import msgspec
import pytest

from protoblend.control.log.record.rules import CommitRecord, RecordRead
from tests.support.record_simulation import Simulation

SEED_COUNT = int(os.environ.get("RECORD_SEED_COUNT", "150"))
STEP_COUNT = 1500


def run_simulation(seed, **options):
    simulation = Simulation(seed, **options)
    simulation.run(STEP_COUNT)
    if not simulation.lost_ids:
        simulation.check_liveness()
    return simulation


def test_nodes_agree_and_reads_are_current_through_every_fault():
    simulations = [run_simulation(seed) for seed in range(SEED_COUNT)]
    assert sum(len(simulation.states) for simulation in simulations) > 10 * SEED_COUNT
    assert sum(simulation.read_count for simulation in simulations) > 10 * SEED_COUNT


class VoteBeforeFsync(CommitRecord):
    def create_frame(self, **options):
        frame = super().create_frame(**options)
        self.durable_index = self.chain.last_index
        return frame


class ReplaceAnyVote(CommitRecord):
    def _should_replace(self, index, entry, message):
        return index > self.confirmed_index


class BreakTieWithoutAllVoters(CommitRecord):
    def _find_tie_winner(self, index):
        rivals = [
            entry for rival_index, entry in self._rival_votes.values() if rival_index == index
        ]
        return min([self.chain.get_entry(index), *rivals])


class NeverBreakTie(CommitRecord):
    def _find_tie_winner(self, index):
        return None


class KeepVotesOfReplacedEntry(CommitRecord):
    def _delete_after(self, index):
        vote_indexes = self._vote_indexes
        super()._delete_after(index)
        self._vote_indexes = vote_indexes


class CountOutdatedVoters(CommitRecord):
    def _get_countable_index(self):
        return self.chain.last_index


class SkipPublication(CommitRecord):
    def get_visible_index(self):
        return self.confirmed_index


class PublishOnOneConfirmation(CommitRecord):
    def merge_message(self, message):
        index = message.confirmed_index
        return super().merge_message(msgspec.structs.replace(message, published_index=index))


class PublishBeforeFsync(CommitRecord):
    def _get_publication_index(self):
        return self.confirmed_index


class ForgetVotesAtRestart(CommitRecord):
    def replace_chain(self, *arguments):
        super().replace_chain(*arguments)
        self._loaded_index = 0


class ReadOneAnswer(RecordRead):
    def _has_majority(self, disk_ids):
        return bool(disk_ids)


DEFECTS = {defect.__name__: {"record_type": defect} for defect in CommitRecord.__subclasses__()} | {
    "ReadOneAnswer": {"read_type": ReadOneAnswer},
    "HiddenRollback": {"hides_rollbacks": True},
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_the_simulation_catches_a_defect(defect):
    messages = "different entries|not on a majority|missed an applied entry|never decided"
    with pytest.raises(AssertionError, match=messages):
        all(run_simulation(seed, **DEFECTS[defect]) for seed in range(1000))
