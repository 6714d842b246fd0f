# Two clients overwrote each other's state file

**Found by** an independent test of the clients. A second `SiteClient` opened a file that was in
use, without the documented `StateError`, and could replace the first one's pending upload.

**Cause.** The file had no lock, and each client wrote its own copy of the outbox.

**Fix.** A process locks `STATE_PATH.lock` until its clients are closed. Within one process, a
program may open a client without closing the last, so there only the write over another's pending
upload is refused. Refusing every write over a changed outbox was too strict: it failed a client
whose upload another had settled.

**Tests.** `test_file_is_refused_to_another_process_until_every_client_is_closed` and
`test_client_overwrites_no_outbox_of_another_in_its_process` in
`tests/unit/site/client/test_state.py`.
