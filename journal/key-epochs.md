# Key epochs: start times that no command's clock chooses

**Problem.** A client refuses a replaced key by [its certificate's start time](certificate-cutoff.md). Release 0.3.1
took that time from the clock of the command that issued the certificate, and recorded it in that command's copy of
the cluster directory. Four expected failures had this cause, and each earlier fix had added a rule about clocks:

| Case | In 0.3.1 |
|---|---|
| `fast_clock_renewal` | A fast clock wrote certificates that had not started |
| `rotation_keeps_future_certificate` | Such a certificate from another directory outlived a rotation |
| `shared_fast_clock_rotation_locks_out` | A rotation under one fast clock put the cutoff into the future, for good |
| `rotation_during_move` | The old cluster's cutoff passed the start of the new cluster's certificates |

**Options.** Only the chosen one was built. The others were compared on these four cases.

| Option | Fixes | Verdict |
|---|---|---|
| Start times from the nodes' clocks | The first two | The nodes' clocks can share an error, and both clusters of a move have the right time |
| A signed epoch number in a new name | All, for new sites | Sites of 0.3.1 compare only start times, so they would miss every rotation |
| Serial numbers in the log, as a revocation list | The second | It also needs a new rule in each site, and a record of every certificate |
| The cluster's clock minus 90 days, recorded in the log | All, up to 90 days of error or of a move | A clock in the wrong year still locks out every site. It keeps a validity period below 820 days |
| **The start time is the epoch number** | All | Chosen |

All certificates between two rotations share one start time, and a rotation adds one second. Sites of 0.3.1 need no change,
because they only ever compared two times of the CA. The end of a certificate still comes from a clock: the nodes' median.

**Why the log too.** A majority's certificates show the epoch of every finished rotation. But an interrupted rotation can
give epoch `e + 1` to one node. If that node is then stolen, the next rotation would choose `e + 1` again, and leave its key
valid. So a rotation reserves its start time with `RecordKeys` before it issues anything. The entry is refused unless its time
is the highest, which also stops one of two concurrent rotations. The same entry lists the removed nodes that a rotation has
refused, which the status used to parse from audit text.

**The earlier objection.** [The cutoff's design](certificate-cutoff.md) rejected a counter, because a restore from an old backup
rewinds it. So a restore takes its epoch from the clock, an hour later than 0.3.1 would. The old cluster then has 3,600
rotations that do not refuse the new one, and the new cluster's first rotation refuses the old one.

**Found while building it.** Two checks compared start times to order the passes of one rotation, which now share a start time.
A crash in the first pass would have put interim keys over the final ones that an operator had copied in. Both now compare
the start time, the announced cutoff, and whether the pass is the last.

**Costs.**

- The validity period grows with the age of the epoch. A client that limits that period needs `--use-clock`. curl, Node.js and Chromium
  accepted a period of 14 years. Apple documents a limit of 825 days, which was not tested.
- A rotation no longer refuses the certificates that a command of 0.3.1 issues in another directory after the upgrade, because
  nothing records them. `--use-clock` does. A rehearsal's [are recorded](bugs/bug-rehearsal-certificates-outlive-rotation.md).
- A rotation without a quorum cannot reserve its time, and takes it from the nodes' clocks. If it is interrupted, the next one
  follows it only if it runs in the same directory, or reaches a node that took its keys.

## `renewal_exceeds_825_days` stays open

Take a renewal 700 days after the epoch, and one on the epoch's day with every clock 700 days fast. In the first, a period of 825 days that lasts two
more years must start 605 days after the epoch. In the second, that start locks out every site. So the start stays, and `certificates renew` names
`--use-clock`, with which the operator declares that the clocks are right.

We first judged the case impossible. A review refuted that for two reasons:

- The two histories have the same bytes only if the cluster was stopped for those 700 days. Rounds close on monotonic timers, so the
  rounds since the epoch bound its age from below. Using that needs the epoch's round in the log, and was not built.
- Until day 825, ending the period early needs no clock. That only postpones the choice, but would pass the test's renewal on day 365.

**Capping the period at 825 days was rejected.** The first certificates expire 737 days after the epoch. A renewal 30 days before that would get
118 days, and the next one 30. So the cap would shorten every operator's certificates, and still fail Apple's clients at the second renewal. The test now renews on day
700 and requires a year. A rotation and `nodes add` issue equally long certificates once the epoch is 95 days old, so they print the warning too.

## What no rule can fix

- **Certificates of 0.3.1 without a record.** The first rotation after the upgrade must follow them by a clock. It uses the
  earlier of the nodes' time at the upgrade and now, so a lockout needs a clock that is over 7 days fast at both. Take two
  histories. In one, the clocks are right, and another directory issued a certificate yesterday. In the other, they are 30 days fast.
  The log and the directory have the same bytes, but the first needs a cutoff that locks out the second.
  In the same way, nothing shows an unrecorded certificate from a fast clock of 0.3.1.
- **`new_site_trusts_replaced_key`.** A site with an older `ca.pem` that has met no node has the same program, files and
  handshake as before the rotation, when it had to accept that key. The test asserts that either source of knowledge suffices.

## Certificates of the operator's CA

`site_trusts_replaced_own_key` was [judged impossible](bugs/bug-new-site-trusts-replaced-key.md), for a site that trusts only that CA.
That still holds: it can authenticate no statement of the cluster. But `trusted.pem` also has the cluster's CA, which each rotation
reissues. That certificate now lists the SHA-256 of every certificate that `certificates install` has replaced and that no node
or public URL serves. The list is made at the rotation and not at the installation, because nodes switch one by one, and an
operator may go back.

An independent test sent a token past that list in two ways:

- **Another certificate for the replaced key.** A CA may have issued several, and an ECDSA signature has a second valid form that anyone
  can compute. So the list names the key's SHA-256 too. A record of 0.3.1 has only the certificate's.
- **A removed node's certificate.** No installation ever replaced it. `secrets rotate nodes` now reads it from the node's bundle. The
  rotation inside `nodes remove` does not, because the machine that replaces a failed one may get the same certificate.

The list was first kept only in the rotating directory. Another copy then installed the withdrawn key again, and its next rotation
wrote a `trusted.pem` without the list. Nodes now record the replaced keys in the commit log, and rotations the withdrawn ones.

**Tests.** `tests/unit/admin/provisioning/test_cutoff_time.py`, and in `tests/cluster/`, `test_fast_clock.py`,
`test_rotation_during_move.py` and `test_outdated_keys.py`, which runs a site of 0.3.1.
