# With no peer, a fresh read waits for two fetches

**Found by** a reading of the project's own journal and manual.

**Showed as** a fresh read timing out at a healthy 300 ms backend, with a deadline of 500 ms.

**Cause.** A fetch of the key was already in flight.

**Open.** No fix is possible within the promises. Take a fetch sent at 0 and answered at 300 ms, and a fresh read at 10 ms. In one history nothing is written. In the other the
backend reads the key at 1 ms, and a write that no feed names is acknowledged at 5 ms. The cache sees the same in both, so the first fetch's value cannot be used. Promise 5 forbids a
second fetch before 300 ms, which ends at 600 ms.

Two ways round that were checked, and neither was built. The feed could vouch for the first value, but a fresh read exists for the writes that a feed misses. The first fetch could be cancelled and sent again, but most
backends [work on regardless](known-R19-second-fetch.md), and a steady stream of fresh reads would cancel every fetch. A deadline of over twice the latency, or a peer, avoids it.

**Cost.** None.

**Test.** `SlowBackendTest.aFreshReadBehindAnotherFetchIsServedWithNoPeer` is expected to fail.
