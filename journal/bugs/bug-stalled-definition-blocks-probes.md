# One site's stalled requests blocked the probes

**Found by** an independent test of access. A site sent half the body of `PUT .../space-definition`, as
on a failing link. `/healthz` then timed out on all nodes, and HAProxy dropped them all.

**Cause.** All forwarded requests outside the admin API shared two slots, and a request held its slot
while the state process waited for its body.

**Fix.** Probes, admins, sites and other callers each have their own queue and slots. A request whose
body is incomplete holds no slot. One site has at most four requests in a front end's queue, and in a
full queue the oldest stalled request gives way. Requests other than an admin's end with 503 when the
state process stops answering.

Buffering each body before forwarding it was rejected: a caller without a token could then hold 1 MiB
on every connection.

**Tests.** `tests/unit/node/frontend/test_forwarding.py`.
