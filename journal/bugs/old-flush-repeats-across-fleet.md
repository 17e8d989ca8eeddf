# An old flush is repeated for the whole fleet when a server joins

**Found by** an independent, model-run test of the core under faults. Long after one `TB.DROP p:{}*`, a server joined while the dropping server was paused or restarting. Every server then emptied the backend, at each such join.

**Cause.** A newcomer is told the whole log. It cannot know that the values it took came from peers that had heard the drop, so it says that it may have handed old values out, and the drop is made again.

**Fix.** No drop is repeated any more, and a newcomer hears from any peer before it takes a value. See [the drop log](../drop-log.md), which has the cost.

**Test.** `DropLogLimitsTest.anOldFlushIsNotRepeatedForAServerThatJoinsWhileTheDropperIsHeldUp`.

**Also considered.** Having a newcomer keep quiet about old wildcards was rejected on paper:
it would leave stale copies when a peer really had not heard.
