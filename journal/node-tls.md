# TLS between nodes

aiofastnet's engine [writes a temporary file in each handshake](bugs/bug-handshake-writes-temporary-file.md)
that verifies a certificate, which is every one between nodes and with etcd.

| Option | Result |
|---|---|
| Force aiofastnet's fallback engine | It needs a private attribute. Its `resume_reading` calls a method that this engine lacks, so bytes that were buffered during a pause stay unread until more arrive |
| Put the temporary directory in `/dev/shm` | Not every container has it, and it can be full |
| Replace `tempfile` inside aiofastnet | It patches the internals of a compiled module |
| uvloop's TLS, which uses the `ssl` module | Chosen: public interfaces only |

aiofastnet still carries the plain sockets between a node's processes.

## Cost

Three alternating runs of each, on a machine that ran other work. The uploads include the fixes for full and
failed disks, and come from `benchmarks/ingest.py --cores-per-node 1 --processes 1 --connections 400 --sites 2000
--rates 600 6000 --seconds 8`. The first two rows ran a node's client and server in one process, with 500
connections and 20,000 empty calls.

| | 0.4.0 | With uvloop's TLS |
|---|---|---|
| CPU time of a connection, both sides | 12.2, 15.3, 15.3 ms | 12.5, 13.9, 14.1 ms |
| CPU time of a call, both sides | 35, 35, 35 µs | 38, 38, 40 µs |
| Uploads a second, saturated | 3,219, 3,443, 3,474 | 3,717, 3,098, 3,300 |
| CPU time of a storage process in those 8 s | 2.0 s | 2.1 to 2.3 s |
| Median receipt at 600 a second | 37, 34, 40 ms | 28, 29, 28 ms |

The mean rate is unchanged within the noise, and a storage process needs about a tenth more CPU time.
