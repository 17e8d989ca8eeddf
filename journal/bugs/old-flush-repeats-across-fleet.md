# An old flush is repeated for the whole fleet when a server joins

**Found by** an independent, model-run test of the core under faults. Long after one `TB.DROP p:{}*`, a server joined while the dropping server was paused or restarting. Every server then emptied the backend, at each such join.

**Cause.** A newcomer is told the whole log. It cannot know that the values it took came from peers that had heard the drop, so it says that it may have handed old values out, and the drop is made again.

**Open.** The test is `DropLogLimitsTest.anOldFlushIsNotRepeatedForAServerThatJoinsWhileTheDropperIsHeldUp`. No fix has been run. Having a newcomer keep quiet about old wildcards was rejected on paper:
it would leave stale copies when a peer really had not heard. This bug costs only hits.
