# A site with a slow clock trusted an expired CA

**Found by** the review of [the fix for slow clocks](bug-slow-site-clock-stays-offline.md).

**Cause.** With OpenSSL's date check off, the client checked only the server certificate's expiry.

**Fix.** For a handshake in that state, it also checks each CA of the verified chain. Checking the whole
trust store was rejected, because an unused CA may have expired. Before Python 3.13, the chain comes from
the `ssl` module's private `_sslobj`.

**Test.** `test_slow_clock_still_refuses_an_expired_ca` in `tests/unit/site/client/test_replaced_keys.py`.
