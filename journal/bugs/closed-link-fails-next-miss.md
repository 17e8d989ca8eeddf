# The first miss after Redis closes a busy connection fails

**Found by** an independent, model-run test: in 2 of 2 tries, within 0.3 s of `CLIENT KILL`.

**Cause.** `LinkPool` does not test a connection that answered in the last 0.5 s, and a fetch on a dead connection is lost.

**Fix.** The close is already in our kernel, so it takes no round trip to see. Before a link is used, `LinkSockets` reads its socket without waiting. If a close or any message has come, the link is tested as an idle one is. Redis, PostgreSQL and MySQL share this.

Only a channel can be read without waiting, so links that fetch now run over one. Feeds and checks keep plain sockets, since an interrupt closes a channel.

**Weighed, not built.** Sending the fetch again could break promise 5 behind a proxy. Testing each connection adds a round trip to every miss. A plain socket's shortest timeout is 1 ms, which every miss would wait out. Looking only for unread bytes would see PostgreSQL's farewell, but not a bare close.

**Cost.** Several more system calls for each batch, since the JDK switches a channel's mode for each timed read. This was not timed.

**Left.** A close that crosses the request on the wire still loses that fetch. So does any close behind a SOCKS proxy or a URL's own `socketFactory`.

**Tests.** `FetchFaultsTest.aConnectionThatRedisHasJustClosedFailsNoFetch`, and `aConnectionThatTheServerHasJustClosedFailsNoFetch` in `LifetimeTest` and `RowFetchTest`.
