# On slow links between nodes, sites missed short rounds (not reproduced)

**Found by** the fault test with 100 ms of delay each way and 5% loss, whose rounds were
[then lengthened](../fault-testing.md) to 10 s.

That case ran again with its original 2 s rounds, three times: with SDK sites on 3 and on 5 nodes, and with half
plain clients on 3. It ran twice with 5 s rounds. All five runs passed.

Nothing was changed. The proxies only imitate loss, and [real packet loss](../separate-machines.md) was not
repeated. An upload names its round, so a round must still outlast a read and a commit.
