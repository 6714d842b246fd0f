import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from protoblend.storage import scattered_reads
from protoblend.storage.scattered_reads import read_ranges

CONTENT = random.Random(0).randbytes(1 << 20)


@pytest.fixture
def path(tmp_path):
    (tmp_path / "file").write_bytes(CONTENT)
    return tmp_path / "file"


@pytest.mark.parametrize("has_aio", [True, False])
def test_concurrent_threads_get_what_pread_would_return(path, monkeypatch, has_aio):
    if not has_aio:
        monkeypatch.setattr(scattered_reads, "_get_context", lambda thread_id: None)

    def check_ranges(seed):
        generator = random.Random(seed)
        sizes = generator.choices([0, 1, 5000, 100_000, 300_000], k=seed)
        ranges = [(generator.randrange(len(CONTENT) + 50_000), size) for size in sizes]
        with path.open("rb") as file:
            blocks = list(read_ranges(file.fileno(), ranges))
        assert blocks == [CONTENT[offset : offset + size] for offset, size in ranges]

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(check_ranges, range(100)))


def test_small_ranges_need_no_call_each(path, monkeypatch):
    if scattered_reads._get_context(threading.get_ident()) is None:
        pytest.skip("this machine has no AIO")
    monkeypatch.delattr(os, "pread")
    with path.open("rb") as file:
        blocks = read_ranges(file.fileno(), [(offset, 10) for offset in range(0, 640, 10)])
        assert b"".join(blocks) == CONTENT[:640]


@pytest.mark.parametrize("is_directory", [True, False])
def test_a_failed_read_raises_its_error(path, is_directory):
    descriptor = os.open(path.parent, os.O_RDONLY) if is_directory else os.open(path, os.O_WRONLY)
    with pytest.raises(OSError, match=r"Is a directory|Bad file descriptor"):
        list(read_ranges(descriptor, [(offset, 10) for offset in range(10)]))
    os.close(descriptor)
