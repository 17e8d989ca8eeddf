# A refused extra connection failed lookups that an open one could serve

**Found by** an independent, model-run test of what operators are told.

**Showed as** 2% to 6% of lookups failing while PostgreSQL was at `max_connections`, and the server's one connection worked.

**Cause.** A thread that could not connect failed the next batches, whatever else was open.

**Fix.** It leaves them to the open connections, and another is tried after 1 s. With none open the batches fail, and the next try waits 100 ms. Redis at `maxclients`, and a rotated password, take the same path.

**Cost.** While a backend is down, a lookup may wait 100 ms for its error.

**Test.** `RefusedConnectionsTest`.
