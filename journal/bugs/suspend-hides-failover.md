# A suspend hid a failover

**Showed as** an old primary's value, served for 0.4 to 0.8 s after a server woke. The run had a real Redis, a separate feed, and a jump of the wall clock in place of the suspend.

**Cause.** A source's check for a failover lasts 1.5 s by the monotonic clock, which stands still in a suspend. So a check from before the suspend still counted. The feed revived the old entries, and open connections went on fetching from the old primary.

**Fix.** A check from before the waking no longer counts, and a new check starts at once. The engine asks the source about failovers before it applies the feed's first answer.
`SuspendTest.aSeparateFeedRevivesNothingUntilTheSourceHasCheckedForAFailoverSinceTheSuspend` and `LookoutTest.aLookFromBeforeASuspendIsMadeAgainAtOnce` both failed before.

That first fix left a gap. With several PostgreSQL hosts in a URL, a login waited only 50 ms for a new probe of the other hosts, and then took the probe from before the suspend.
With the new primary 30 ms away, the old primary was read for 1.48 s. Every wait now ignores older looks (`LookoutTest.aBriefCheckWaitsForALookFromAfterASuspend`). Neither run on real servers then gave an old value.

**Cost.** Each fetch from a database reads the wall clock once more. After a step of that clock, fetches wait for one login, and a separate feed renews nothing for up to 250 ms.
