# On a shared connection, a hit waits for a slow lookup before it

**Found by** an independent, model-run test of the sidecar, from the project's own records.

**Showed as** A median wait of 1,352 ms for a hit whose deadline is 100 ms.

**Cause.** The Redis protocol matches replies to commands by their order alone.

**Fix.** When a command starts behind misses that are due later than it is, those misses are given its deadline. Their fetches go on, and fill the cache. The error names the cause and the cure.

No server can both serve the miss and keep the hit's deadline. Take a miss with a deadline of 500 ms, and behind it a hit with one of 100 ms. In one history the backend answers the miss at 300 ms, and in the other never. At 100 ms they look the same.
0.7.0 made the hit late. But promise 5 allows an early failure, and does not allow a late answer. RESP3's pushes could come out of order, but no client takes one for a reply.

**Cost.** On a shared connection, a backend with a short deadline now fails the slow misses of a backend with a long one. A connection for each page avoids that, and so does one deadline for all backends, which is the default.

**Test.** `SharedConnectionTest`.
