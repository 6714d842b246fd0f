# `data/absent-sites` can keep deleted sites

**Found by** a review of [the fix that added the file](bug-restore-empties-site-lists.md).

**Cause.** A node rewrites it only when it loads the site table, as for a report or the dashboard, and only with at most
a day of upload retention. Otherwise the ids, tags and errors in it stay.

**Open.** No fix was tried. Deleting it when retention rises would not cover a node that loads no table again.
Operators can safely delete the file.

**Test.** `tests/unit/node/state/views/test_table_loader.py`, expected to fail.
