# Turning pooling on brings back values that a server dropped

**Found by** an independent, model-run test of the operator's tools. Under `pool: false`, a server dropped 40 keys whose writes the feed had omitted. After a live edit to `pool: true`, it took all 40 old values from a peer.

**Cause.** An unpooled backend's drops reach no peer, and the server forgets its own after a few seconds.

**Fix.** An unpooled backend sends its drops too. Its keys may not leave the server, so a drop goes as a wildcard that holds only the key's hash. A peer finds its entry by that hash.

A server that was in no cell at all has no log. It keeps a mark with its cache, and drops every key of that backend when it joins one.

**Also considered.** Giving up the entries when pooling starts would have cost hits, and left unpooled peers serving dropped values.

**Test.** `PoolEditTest.turningPoolingOnBringsBackNoDroppedValue` and `anUnpooledBackendsDropReachesPeersWithoutItsKey`.

**Cost.** These drops now cross the network, and take room in the log.
