# A few faulty sites displaced the spaces of healthy ones

**Found by** a review of the shared limits. 64 sites with a new space each, early in a round, made every
other site's upload fail with `too_many_spaces`. 16 sites could store all 256 space definitions.

**Cause.** Both limits went to whoever came first.

**Fix,** from feature level 4 on. Up to 64 spaces of the last round with uploads are always admitted. Another
needs fewer than 64 spaces in the round, as before. A first version
[could refuse every upload](bug-reserved-spaces-refuse-every-upload.md). A site's first two definitions, which are all that the SDK needs, are stored until
there are 512.

| Rejected | Why |
|---|---|
| Always admit the space of a site's latest upload | Each round could add 64 spaces, without a bound |
| Always store a site's first two definitions | 4,000 sites could add 500 MB to every checkpoint |
| Evict or replace a definition, such as a revoked site's | See below |

**What stays.** Enough sites can fill any finite limit, and a node cannot tell them from sites that need
their spaces. So 64 sites can still keep a new space out of a round, and 144 can fill the definitions.

**A definition must be final.** A running site asks once, and then uploads in the defined column order, also
after its token is replaced. With a second definition, one space would hold two orders, which gave an
[MAE of 2.8](../space-definitions.md). A site that disagrees with the first definition instead gets a derived
space, which it shares with all sites like it.

**Tests.** `tests/unit/control/state/test_shared_limits.py` and `tests/cluster/test_shared_capacity.py`.
