# A relative state path followed the working directory

**Found by** an independent test of the clients. After `os.chdir`, a `Site` could not save its
labels.

**Cause.** Every write resolved the path again.

**Fix.** `Site` and `SiteClient` make it absolute when they open it.

**Tests.** `test_relative_paths_do_not_follow_the_working_directory` in
`tests/unit/site/state/test_ownership.py`.
