# A dropped value was refreshed only in its last moments

**Found by** a model-written review, which restored two tests that 0.7.0 had eased.

**Cause.** A dropped value was [refreshed late](../late-refresh.md), as any changed value is. A key that was read early in its last 2 s then missed. So did a hot key, if its backend had just slowed.

**Fix.** A hit on a value that a peer has dropped starts its refresh at once. Changes that only the feed names are still refreshed late, so they can still miss just after a backend slows.

That part has no cure that costs nothing. Until its first slow answer, a backend that has slowed looks just like one that has not, and a server must choose its lead before that answer. To hide a fetch of 350 ms it would always have to refresh that early. A hot key that keeps changing would then be fetched every 1.1 s in place of every 1.45 s, a third more, on backends that have a quarter to spare. [Earlier refreshes overloaded those backends](../late-refresh.md). The late refresh makes pages wait once for that key, and adds no fetch.

**Test.** `DropNewsTest.onceAllHaveHeardTheDropperReadsFromItsPeersAgain` and `aHotKeyThatIsDroppedOftenStaysAHitElsewhere`.

**Cost.** A hot key can cost a fetch for each drop, where it cost about one for each lease.
