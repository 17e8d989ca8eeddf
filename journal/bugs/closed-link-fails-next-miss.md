# The first miss after Redis closes a busy connection fails

**Found by** an independent, model-run test: in 2 of 2 tries, within 0.3 s of `CLIENT KILL`.

**Cause.** `LinkPool` does not test a connection that answered in the last 0.5 s, and a fetch on a dead connection is lost.

**Open** on a server with no peer. In a pool, a peer fetches the key. Sending the fetch again could break promise 5 behind a proxy. Testing each connection first would add a round trip to every miss. Neither was built.

**Test.** `FetchFaultsTest.aConnectionThatRedisHasJustClosedFailsNoFetch` is expected to fail.
