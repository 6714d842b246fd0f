# With uvloop 0.21 or 0.22, an abandoned request aborts the front end

**Found by** an independent test of [the fix for a silent exit](bug-node-ends-without-message.md). Clients reset their
connections just after a request. With uvloop 0.21.0 and 0.22.1, front ends ended with SIGABRT 9 to 16 times in 20 to 30 s, also those of
0.3.0. With 0.23.0 and the locked 0.24.0, none did.

**Cause.** The reset cancels `open_unix_connection(sock=...)`. By its source, uvloop before 0.23 then closes the descriptor
without detaching the socket, whose finalizer closes the same number again. An installation kept such a release, because
the requirement was `uvloop>=0.21`.

**Fix.** The requirement is `uvloop>=0.23`.

**Test.** `test_the_full_package_excludes_uvloop_releases_that_close_a_descriptor_twice` checks only the requirement.
