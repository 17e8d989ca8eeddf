# A slow shard got the healthy one throttled

**Found by** an independent, model-run test of the controllers.

**Showed as** nine in ten lookups of a healthy shard failing for 40 s and more, while the other took a second.

**Cause.** Late answers and failed lookups started a budget, though half the answers were as quick as ever. The cut was seldom seen to be vain: the mean of
a few answers of two kinds is noisy, and any rise of a fifth was put down to a slower backend.

**Fix.** No budget starts while a quarter of the answers take about their usual time. A cut is vain unless the rise in latency explains most of the lost
throughput.

**Tried and failed.** Taking the backend's own latency from before a vain cut, when that was higher. A real queue's cut can look vain for a moment, and on real processes its
whole wait was then allowed again.

**Open.** If over about two thirds of the keys are slow, or the usual latency is over the goal, a cut is still tried. In virtual time it failed about 3 s' worth of
the good keys before it was undone. A queue that the other keys skip gives the same reports, and only a cut tells the two apart.

**Cost.** An overloaded backend gets no budget while a quarter of its answers skip the queue and take about its usual time.

**Test.** `OverloadOrFaultTest.aSlowShardStartsNoBudget` and `aSlowShardThatHoldsMostKeysIsSoonLeftAlone`. `aSlowShardThatHoldsMostKeysStartsNoBudget` is expected to fail.
