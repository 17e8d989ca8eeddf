# A dropped value was refreshed only in its last moments

**Found by** a model-written review, which restored two tests that 0.7.0 had eased.

**Cause.** A dropped value was [refreshed late](../late-refresh.md), as any changed value is. A key that was read early in its last 2 s then missed. So did a hot key, if its backend had just slowed.

**Fix.** A hit on a value that a peer has dropped starts its refresh at once. Changes that only the feed names are still refreshed late, so they can still miss just after a backend slows.

**Test.** `DropNewsTest.onceAllHaveHeardTheDropperReadsFromItsPeersAgain` and `aHotKeyThatIsDroppedOftenStaysAHitElsewhere`.

**Cost.** A hot key can cost a fetch for each drop, where it cost about one for each lease.
