"""The file of the device's secret."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from protoblend.site.samples import mask_secret

# Without the cache, each call stands for a new process.
load_secret = mask_secret._load_device_secret.__wrapped__


@pytest.fixture(autouse=True)
def secret_path(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.delenv("XDG_STATE_HOME", raising=False)
    return tmp_path / ".local/state/protoblend/mask-secret"


def test_concurrent_first_starts_get_one_secret(monkeypatch):
    write_file, first_writer = mask_secret.write_file, threading.Lock()

    def write_after_second_start(path, content):
        if first_writer.acquire(blocking=False):
            futures.append(executor.submit(load_secret))
            # With the lock, the second start cannot finish before this write.
            wait(futures, timeout=0.3)
        write_file(path, content)

    monkeypatch.setattr(mask_secret, "write_file", write_after_second_start)
    with ThreadPoolExecutor(1) as executor:
        futures = []
        assert load_secret() == futures[0].result() == load_secret()


@pytest.mark.parametrize("content", [b"", b"short", bytes(32), b"\xff" * 32])
def test_damaged_file_is_replaced(secret_path, content):
    secret_path.parent.mkdir(parents=True)
    secret_path.write_bytes(content)
    assert load_secret() == load_secret() == secret_path.read_bytes() != content


def test_relative_state_home_is_ignored(secret_path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", "relative")
    assert load_secret() == secret_path.read_bytes()
