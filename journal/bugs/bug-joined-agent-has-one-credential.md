# A joined agent ignored a new token file, and needed its join option

**Found by** an independent test of fleet management.

**Cause.** The agent chose one source for its token at the start, from its options alone.

**Fix.** An agent with an identity uses it without the option, and looks for the token file before
each request.

**Test.** `test_a_joined_agent_needs_no_join_token_and_takes_a_new_token_file` in
`tests/cluster/test_managed_sites.py`.
