# In shadow mode, a blend changed the status `moved`

**Found by** an independent test of mixed scenarios. Of three equal shadow sites, only the one with a blend never reported a move. An unlabelled shadow site also
said that it had no blend, although it held one.

**Cause.** `fit_state` removed the blend for the classifier, but not for `detect_move`. The error text and the definition of `no_model` ignored the mode.

**Fix.** One input serves both. The unlabelled site still has the status `no_model`, because it must not count with its blend. Its error and its log now name shadow mode.

**Tests.** `test_blend_changes_no_status_in_shadow_mode` and `test_unlabelled_site_names_shadow_mode_as_the_cause_of_no_count`.
