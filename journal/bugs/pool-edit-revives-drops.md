# Turning pooling on brings back values that a server dropped

**Found by** an independent, model-run test of the operator's tools. Under `pool: false`, a server dropped 40 keys whose writes the feed had omitted. After a live edit to `pool: true`, it took all 40 old values from a peer.

**Cause.** An unpooled backend's drops reach no peer, and the server forgets its own after a few seconds.

**Open.** No fix has been tried. The test is `PoolEditTest.turningPoolingOnBringsBackNoDroppedValue`. Either sending those drops, or giving up a backend's entries when it starts to pool, should end it.
