# Nodes failed on platforms that CI does not use

**Found by** an independent test of platforms, and a review of `deploy/`.

| Symptom | Cause | Fix |
|---|---|---|
| No node started on conda-forge's Python | That build lacks `os.memfd_create` | It is called through libc. `tests/unit/runtime/test_memory.py` |
| No node loaded its state with msgspec 0.19 | Its decoded `memoryview` has a wrong length | 0.20 is required, and prometheus-client 0.23.1 |
| etcd did not start if Python needs `LD_LIBRARY_PATH` | Its launcher got etcd's empty environment | The launcher clears it in `execve` |
| One child without memory stopped the whole service | systemd's default `OOMPolicy` | `OOMPolicy=continue` |
| The service could not run `tcpdump` | It has no capabilities | The documented drop-in grants `CAP_NET_RAW` |
| Each container restart compiled the kernel | The cache was in `/tmp` | It is on the volume |

The last three were not run, because the tests have neither systemd nor containers.
