"""`recover` keeps the most complete summaries of absent sites."""

import itertools
import zlib

from protoblend.admin.backup.recovery import _read_absent_sites
from protoblend.config.node import ABSENT_SITES_FILE
from protoblend.storage.segments import SEGMENT_DIRECTORY, SegmentStore


def test_the_largest_intact_file_beside_the_newest_checkpoint_is_kept(tmp_path):
    expected = zlib.compress(bytes(20))
    disks = [(1, zlib.compress(bytes(30))), (2, zlib.compress(b"")), (2, expected), (3, b"damaged")]
    stores = []
    for index, (log_index, content) in enumerate(disks):
        (directory := tmp_path / str(index) / SEGMENT_DIRECTORY).mkdir(parents=True)
        (directory / f"{log_index}.checkpoint").touch()
        (directory.parent / ABSENT_SITES_FILE).write_bytes(content)
        stores.append(SegmentStore(directory))
    assert set(map(_read_absent_sites, itertools.permutations(stores))) == {expected}
