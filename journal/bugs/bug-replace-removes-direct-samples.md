# `replace` removed samples of `add_samples`

**Found by** an independent test of the recent fixes to the site. Taking back a source removed 60
samples that `add_samples` had confirmed.

**Cause.** [The ledger](../label-ledger.md) recognized a direct sample only by a label that differed
from the source's.

**Fix.** `add_samples` enters its labels in the ledger where a source covers their recorded rows. An
import also recognizes a sample without a recorded row's time as a direct one.

**Tests.** `test_replace_keeps_direct_samples_that_agree_with_the_source` in
`tests/unit/site/state/test_label_import.py`.
