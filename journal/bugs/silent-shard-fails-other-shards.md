# One frozen Redis Cluster primary failed the other primaries' lookups

Found by an independent, model-run test of the HTTP, gRPC and Redis sources. 46% of the healthy primaries' lookups timed out.

**Cause.** Each of its keys held a place in `max_fetches` for 2 s.

**Fix.** `Shard` fails keys at once if their node has missed the last survey, and has answered none of 64 keys in 250 ms. One batch a second still tries it.

**Test.** `RedisClusterTest.aFrozenPrimarysKeysSoonFailAtOnceAndHoldNoPlace`.

**Cost.** A stall of over 250 ms can fail lookups that a long deadline would have saved. Above about 500 misses a second for one node, its first keys still fill the places for 2 s.
