# A correct room type is overruled by the site's mean

**A limit.** No rule can fix it without breaking the correction of wrong tags.

**Symptom.** An unlabelled bus whose mean resembles only hotel rooms gets their blend. It was a known
limit of [algorithm version 4](../algorithm-version-4.md).

**Cause.** The type classifier replaces the tag. Separately, a site whose cohort is beyond its distance
limit may use other types.

**Why no fix exists.** Such a site uploads a mean and tags, and nothing else. A hotel room that is wrongly
tagged `bus` uploads the same bytes; the test builds its bus in just that way. One needs the hotel rooms'
blend and the other must not get it, but equal uploads give equal blends. A rule can only choose which of
the two is wrong, or leave both without a blend and so without a count.

**Tried.** A site without occupied labels keeps its tag, and a distant cohort does not refute it. The test
then passes. The second change alone does not suffice.

| `deployment`, 100 sites, 10% wrong tags, seeds 901 to 904 | Change of MAE | Sites worse / better by over 0.05 | Worst site |
|---|---|---|---|
| `motion` | +0.197 ± 0.036 | 42 / 12 of 400 | +9.2 |
| `multipath` | +0.117 ± 0.033 | 26 / 17 of 400 | +6.7 |

± is the standard error over fleets, and sites saw all test rows before they counted. Eight cases in
`test_unlabelled_means.py` and `test_tag_vote.py` also failed. The change was discarded.

**Test.** `test_site_whose_mean_refutes_its_tag_gets_one_type_and_affects_no_other_site` asserts what remains.
