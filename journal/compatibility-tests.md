# Testing against the released version

## Problem

Everything stored by `7f70cfb` or `c976f8a` must open in every later release, and its clients must keep working.
A test that writes a file with the present code and reads it back cannot show that.

## Options

| Option | Result |
|---|---|
| Run the released cluster in every test run | Its kernels must be compiled a second time, and writing the files takes about a minute |
| Commit what it wrote | Chosen for stored data: about 150 kB as one xz archive for each release, although it holds three 64 MB etcd logs |
| Extract its source from git and put it on `PYTHONPATH` | Chosen for clients, which need no kernel. No second environment is installed, so its dependencies stay in the development group |

etcd stores its members' ports, so the archived clusters have fixed ports, and concurrent test runs
take turns under a file lock. Node certificates last two years, so the tests renew them first. An
extracted disk is a file copy, so the tests also pass through the disk guard's rule for copies.

Each strategy's round has sites of its own. A site's blend is that of its latest round, so the old
rounds' blends can be requested again and compared with the stored responses.
