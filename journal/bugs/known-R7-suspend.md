# A suspend or a VM snapshot broke the 2 s

**Found by** a reading of the project's own journal and manual.

**Showed as** stale hits just after waking, in virtual time. No real machine was suspended.

**Cause.** The monotonic clock stands still, so old evidence looks new, on a server or a relay.

**Fix.** `Clock.wokeNanos` compares the wall clock with the monotonic one at each round and each ask. After a gain of over 50 ms, no earlier evidence is used or passed on. The feed's next answer revives what did not change, but for values with a time to live. A [fetch in flight](suspend-serves-old-fetch.md) was a later gap.

**Open.** A restored machine on which every clock stood still looks, from inside, like one that never stopped. Take a lookup 1 ms after an entry's evidence by every clock. In one history that is true, and in the other an hour and a write lie between. The request and the memory are the same, so only asking the backend at each lookup could tell them apart. The stale values last until its next poll, or under 2 s.

**Cost.** One more reading of the clocks for each round. A wall clock that is set forward costs up to 250 ms of hits.

**Test.** `SuspendTest`, `MachineClockTest` and `MirrorTest.aRelayThatWasSuspendedVouchesForNothingUntilItHasAskedAgain`. `SuspendTest.noOldValueIsServedAfterASuspendThatNoClockShows` is expected to fail.
