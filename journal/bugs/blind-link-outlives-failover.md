# One hung connection kept a Redis user without INFO on the old primary

**Found by** an independent, model-run test of the repairs to the connectors. It was never released.

**Showed as** old values for up to 3.9 s after a failover behind a proxy.

**Cause.** The fix of [full-redis-loses-open-connections](full-redis-loses-open-connections.md) replaced such a user's links on one thread,
in turn. A connection that hung held that thread for 2 s, and its failure paused it for 1 s more.

**Fix.** Every look, four times a second, starts a replacement if one is due, whatever became of the last. A new link replaces whichever is
then the oldest.

**Cost.** A full Redis gets four tries a second from such a source, not one. While every new connection fails or hangs, the old ones are
still used.

**Test.** `LinkPoolTest.aBlindLinkIsReplacedThoughOneNewConnectionHangs`.
