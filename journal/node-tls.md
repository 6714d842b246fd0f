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
