# `data/absent-sites` can keep deleted sites

**Found by** a review of [the fix that added the file](bug-restore-empties-site-lists.md).

**Cause.** A node rewrites it only when it loads the site table, as for a report or the dashboard, and only with at most
a day of upload retention. Otherwise the ids, tags and errors in it stay.

**Fix.** After each round and each operator's change, every node removes from the file the deleted sites, and the uploads
from before the last day. It retries a failed write. The file also kept the tags of every other site, and now has only
those of its own sites. Deleting it when retention rises would not have covered a node that loads no table again.

**Cost.** One pass over the file's sites in each round. The file is empty or missing with the default retention.

**Tests.** `tests/unit/reporting/test_table_loader.py`. On three real nodes, a site had left the file 5 s after
`sites delete`.
