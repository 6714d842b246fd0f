# Join tokens

## Problem

Each device needed its own token file, so no fleet could start from one disk image. A join must survive a lost
reply and a power cut, and a leaked image must not give away an existing site.

## Who creates the site's token

Only the last option was built.

| Option | Why not |
|---|---|
| A node derives it from the site key, as for `sites enroll` | Only an admin's token unseals that key. Sealing it to a join token would let every device derive every site's token |
| A node draws it, and stores it until the device confirms | The log would hold tokens in the clear, and a retry would still have to prove that it is the same device |
| **The device draws the secret, and saves it before its first request** | Chosen |

The node adds the generation, and stores only the verifier. A request whose secret matches that verifier is a
repeat, so it is answered even after the join token has expired. `DEVICE_KEY_INDEX` marks such a site: no operator can
derive its token, so `rotate --shown-to` leaves it alone. Otherwise an operator's departure would lock out the fleet.

## Decisions

| Question | Decision |
|---|---|
| May a join claim a site that is enrolled, but has never uploaded? | No. Its token may be on a device that is still in its box. A join token carries initial settings instead |
| A restore loses the sites that joined after the backup | On 401, the device sends its secret and generation again. The hashes of withdrawn tokens tell a lost site from a deleted one |
| Where is the identity? | In its own file. A reset keeps it, and a backup of the labels lacks it. A damaged file counts as absent, so an admin can repair the device with `sites delete` alone |
| 20,000 joins would empty the audit log | Joins expire first once they fill half of it |
| Joins would also evict the request identifiers that deduplicate admin changes | A join needs none: a second copy finds the site, or a higher minimum generation |
| Batch joins into one log entry? | Not built. A device joins once, and a node admits 100 a second for a token |

## What failed

The first test on a new cluster got 503 for every later `sites enroll`. A state with sites but without operators
looked like one of feature level 1, because before joins only an operator could add a site. Adding a join token
now creates the first operator.

## Checks

`FLEET_AGENT_COUNT=200 pytest tests/faults/test_fleet_management.py` passed in one run, with rounds of 10 s. It kills one node
during the joins, and another right after a change of settings. A second test kills the agent at each sync and rename in turn.
