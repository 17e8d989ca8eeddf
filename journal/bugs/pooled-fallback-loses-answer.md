# With a long deadline, a pooled page timed out though its home had a fresh value in time

**Found by** an independent, model-run test of the core. It was never released.

**Showed as** a fifth of pages failing, with a 900 ms backend, a deadline of 1.5 s, and pages of a hot key and one more miss.

**Cause.** A home's answer from a fetch that was joined late ended the ask. If it aged while the page waited, nothing sought a newer one.

**Fix.** The home is asked again; see [late-join-ages-in-page](late-join-ages-in-page.md).

**Test.** `SlowBackendTest.aValueThatAgedWhileItsPageWaitedIsFetchedAgain`.

**Since then** this mechanism has been [deleted](late-join-arrives-stale.md), because it could give a stale value. That entry names the tests as they are now.
