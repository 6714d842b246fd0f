# Imports from standard input removed each other's labels

**Found by** an independent test of the clients. Two piped spot counts removed a piped door
counter's labels between them.

**Cause.** All pipes have the source `-`, so each counted as a new version of one file.

**Fix.** A pipe replaces labels only in its own periods, unless it has `--replace`.

**Tests.** `test_piped_spot_counts_remove_no_labels_between_them` in
`tests/unit/site/test_labels.py`.
