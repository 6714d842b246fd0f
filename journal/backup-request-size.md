# The size of a backup's requests

**Problem.** With a million sites, `backup --without-secrets` was [stopped unfinished after 440 s](release-comparison-0.4.0.md). The option
was not the cause. A node checks an operator's token against the commit log before and after it reads a request's body, and a large fleet
paces those reads. So a request took about 0.6 s, whatever its size, and a round needed 3,907 requests of 256 uploads, four at a time.

| Option | Verdict |
|---|---|
| Read the log at once for each admin request | Not built. A backup would then undo the pacing for its whole duration |
| More concurrent requests | Not built. A front end forwards 32 admin requests at a time, and other commands need some of those |
| A fixed, larger request | Not built. 16,384 of the largest uploads are gigabytes, and a slow disk would exceed the 20 s timeout on each retry |
| **Grow each request up to 32 MiB, 4 s or 16,384 uploads** | Chosen. It needs no change to a node |

A size is known only after the response. Sites with similar identifiers have similar uploads, so the first responses would not predict the
later ones. The backup therefore requests a segment in the order of its digests, which makes each request a random sample. An export keeps
the order of the sites and the small requests, because its reader depends on that order. A member of the file still has 256 uploads, so
damage costs no more than before. The parts of a manifest are now requested four at a time.

**Result.** `python -m benchmarks.large_backup 1000000 1000 NEW OLD NEW` copies one round of a million 1 kB uploads, 1,362 MB with the
state. Three nodes and the command shared three cores of a busy machine.

| Command | Time |
|---|---|
| Requests of 256 uploads (one run) | 617 s |
| Growing requests (two runs) | 60 s and 56 s |
