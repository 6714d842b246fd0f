# An upload function that called its client hung

**Found by** an independent test of the clients. `SiteClient.send_upload` never returned if its
function called `get_current_round`.

**Cause.** The function ran on the event loop's thread, and waited for that loop.

**Fix.** It runs on a worker thread. A token function or an observer still runs on the loop, and
gets an error if it calls the client.

**Tests.** `test_upload_function_may_call_its_client` and
`test_token_function_that_calls_its_client_gets_an_error` in
`tests/unit/site/client/test_blocking.py`.
