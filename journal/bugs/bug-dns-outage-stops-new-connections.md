# During an outage of the DNS, nodes opened no connection to each other

**Found by** reading, in an independent test of the cluster's core. It was not shown on real nodes.

**Cause.** A node discarded a host's addresses after 10 s, also if the next lookup failed.

**Fix.** It uses the last answer if a lookup fails or takes over 0.25 s. The lookup goes on and stores its answer, so a moved node is still found. At first only a waiting caller stored it, so lookups of over 10 s left the old address in use; a review found that by reading.

**Test.** `test_the_last_addresses_outlast_an_outage_of_the_dns` and `test_a_lookup_that_outlasts_its_callers_replaces_the_last_addresses`.
