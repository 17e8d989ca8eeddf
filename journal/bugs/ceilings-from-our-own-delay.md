# Servers that were short of processor time taught the allocator false ceilings

**Showed as** a demo that stayed over its goal for the whole slowdown. With 12 busy loops on its two cores for the first 18 s, 0.6.0 had 94% of windows over
and 5.3% slow pages. `reviews` stayed at 40% of the cache, and three donors had "measured" ceilings. With 40 loops it did not show (29%, 0.82%).

**Cause.** A starved server sees every answer late by about the same time, which is how a queue looks. When the latency later fell, the start was taken for a
cold-start queue, and each quick backend's throughput then became its ceiling.

**Fix.** Our own delay is added to all backends alike, so it is no more than the least that any other backend shows (`OwnDelay`). A rise within three times
that teaches no slowdown, queue or ceiling. The test is `TailBlameTest.aDelayThatEveryBackendShowsTeachesNoCeilingAndNoSpell`.
The same demo then had 12% of windows over and 0.42% slow pages. That is one run, with [the new costs](../first-offenders.md) too.

**Cost.** If every backend really queues at once, the ceilings of those with the shortest queues stay assumed. Fetch budgets keep a latency model of their own, which does not have this check.
