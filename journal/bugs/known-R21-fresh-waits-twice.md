# With no peer, a fresh read waits for two fetches

**Found by** a reading of the project's own journal and manual.

**Showed as** a fresh read timing out at a healthy 300 ms backend, with a deadline of 500 ms.

**Cause.** A fetch of the key was already in flight.

**Open.** No fix is possible within the promises. The earlier fetch may have read the value before a write that the fresh read must see, and the cache cannot tell. Promise 5 forbids a second fetch until the first ends. So the answer takes two latencies. A deadline of over twice the latency, or a peer, avoids it.

**Cost.** None.

**Test.** `SlowBackendTest.aFreshReadBehindAnotherFetchIsServedWithNoPeer` is expected to fail.
