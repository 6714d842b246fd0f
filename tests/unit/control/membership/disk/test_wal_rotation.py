"""When a running member's write-ahead log is padded, and for how long."""

import os

import pytest

from protoblend.control.etcd.wal import WalPosition, extend_wal_position
from protoblend.control.membership.disk.wal_rotation import WalRotator, compute_max_file_age
from protoblend.protocol.rounds import RoundSettings

REQUESTS_PER_FILE = 128


class Member:
    """Starts a new file after `REQUESTS_PER_FILE` requests."""

    def __init__(self, directory, file_count):
        self.directory, self.paths, self.request_count = directory, [], 0
        self.rotator = WalRotator(directory, self, 0.0)
        for _ in range(file_count):
            self.create_file()

    def create_file(self):
        self.paths.append(self.directory / f"{len(self.paths):016x}-{0:016x}.wal")
        self.paths[-1].write_bytes(bytes(range(256)))
        self.position = extend_wal_position(self.directory, WalPosition(self.paths[-1].name), 200)

    async def call(self, path, request, response_type):
        self.request_count += 1
        if self.request_count % REQUESTS_PER_FILE == 0:
            self.create_file()

    async def rotate_files(self, is_enabled=lambda: True, is_nearly_full=False):
        """Return the number of new files."""
        file_count = len(self.paths)
        await self.rotator.check_files(
            RoundSettings(), self.position, is_nearly_full=is_nearly_full
        )
        await self.rotator.pad_log(is_enabled)
        return len(self.paths) - file_count


def damage_file(path, offset=100):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"\0", offset)


@pytest.mark.parametrize("file_count", [1, 2])
async def test_an_intact_and_recent_log_is_not_padded(tmp_path, file_count):
    member = Member(tmp_path, file_count)
    await member.rotate_files()
    # etcd appends after the guard's position.
    damage_file(member.paths[-1], 220)
    await member.rotate_files()
    assert member.request_count == 0


@pytest.mark.parametrize("damage", [damage_file, lambda path: os.truncate(path, 50)])
@pytest.mark.parametrize("index", [0, 1])
async def test_two_files_follow_a_damaged_one(tmp_path, caplog, index, damage):
    member = Member(tmp_path, 2)
    await member.rotate_files()
    damage(member.paths[index])
    assert [await member.rotate_files() for _ in range(3)] == [1 + index, 0, 0]
    assert caplog.text.count(f"{member.paths[index]} is damaged") == 1


async def test_the_end_of_a_complete_file_is_verified(tmp_path):
    member = Member(tmp_path, 1)
    await member.rotate_files()
    member.create_file()
    await member.rotate_files()
    damage_file(member.paths[0], 220)
    assert await member.rotate_files() == 1


async def test_a_deleted_file_is_no_damage(tmp_path):
    member = Member(tmp_path, 3)
    await member.rotate_files()
    member.paths[0].unlink()
    assert await member.rotate_files() == 0


@pytest.mark.parametrize("file_count", [1, 2])
@pytest.mark.parametrize(("age_hours", "expected"), [(23, 0), (25, 1)])
async def test_a_new_file_starts_after_a_day(tmp_path, file_count, age_hours, expected):
    member = Member(tmp_path, file_count)
    await member.rotate_files()
    write_time = member.paths[-1].stat().st_mtime + 3600 * age_hours
    os.utime(member.paths[-1], (write_time, write_time))
    assert [await member.rotate_files() for _ in range(2)] == [expected, 0]


async def test_padding_resumes_once_it_is_enabled(tmp_path):
    member = Member(tmp_path, 1)
    damage_file(member.paths[0])
    assert await member.rotate_files(lambda: member.request_count < REQUESTS_PER_FILE) == 1
    assert await member.rotate_files() == 1


@pytest.mark.parametrize(("round_count", "expected_hours"), [(2, 1), (144, 12), (1008, 24)])
def test_two_files_span_the_receipt_retention_at_most(round_count, expected_hours):
    settings = RoundSettings(upload_retention_rounds=2, receipt_retention_rounds=round_count)
    assert compute_max_file_age(settings) == 3600 * expected_hours


async def test_a_nearly_full_disk_gets_a_new_file_only_because_of_damage(tmp_path):
    member = Member(tmp_path, 2)
    os.utime(member.paths[0], (0, 0))
    assert await member.rotate_files(is_nearly_full=True) == 0
    assert await member.rotate_files() == 1
    damage_file(member.paths[-1])
    assert await member.rotate_files(is_nearly_full=True) == 2
