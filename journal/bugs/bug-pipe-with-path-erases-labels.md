# A pipe with a path erased an earlier pipe's labels

**Found by** an independent test of sites, with `<(command)` and `/dev/stdin`.

**Cause.** Only `-` counted as a stream. Two pipes with one path were two versions of a file, whose gaps take labels
back.

**Fix.** The path of a descriptor, and anything but a regular file, is a stream.

**Test.** `test_pipe_with_a_path_is_no_new_version_of_a_file` in `tests/unit/site/test_labels.py`.
