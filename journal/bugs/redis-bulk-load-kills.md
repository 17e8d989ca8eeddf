# A Redis bulk load ran a server or relay out of heap

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** an `OutOfMemoryError` about 25 s into a load of 2 million keys, with 16 backends on one Redis.

**Cause.** Each feed gathered a round's keys with no bound, and Jedis built each message whole.

**Fix.** The feed reads a key at a time, and charges it to the process's one memory budget. A feed that is refused lets its keys go and resets, with the reason.

**Cost.** A round of more than about five million short keys drops that backend's entries, and fewer do when many feeds are loaded at once.

**Test.** `FeedGuardsTest.moreKeysThanFitResetTheFeedWhichThenGoesOn`, and `TallyTest`.
