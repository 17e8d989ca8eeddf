# A service's idle close failed lookups

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 305 of 2,900 lookups failing, in pages timed to meet a service's idle timeout of 2 s.

**Cause.** Idle connections were kept for 4 s, and a request that crosses a close is lost.

**Fix.** They are kept for 1 s, or 0.5 s after `Keep-Alive: timeout=1`. A request is still never sent again: silence does not prove that it was not taken. So one can still cross a close that comes at any time, as at a proxy's reload.

**Cost.** A quiet backend opens more connections.

**Test.** `FaultyConnectionsTest.aConnectionIsNotReusedWhenItsServiceMayBeAboutToCloseIt`.
