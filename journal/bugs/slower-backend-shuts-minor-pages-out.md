# A backend that merely slows shuts minor pages out

Fixed.

**Found by** an independent trial of kinds of page, and again by the audit.

**Showed as** nearly every crawler's page refused for half a minute, at a backend with no limit on its capacity, after its latency went from 1 ms to 150 ms.

**Cause.** The minor pages' window aims a little over the calm latency, and that could rise by only 1% a tick, so that a long crawl could not raise its own aim.

**Fix.** If the window is at its least and the wait did not climb as a queue's does, the new latency is the calm one at once.

**Test.** `PageKindsTest.minorPagesAreServedSoonAfterABackendWithRoomHasSlowed`.
