# After a flood of quick answers, a healthy backend looks overloaded and takes others' space

**Found by** an independent, model-run test of the allocator. It still did 90 s later.

**Cause.** `LatencyModel` takes one quick window as usual.

**Fix.** When answers turn quick, the model sets its `Baseline` aside, with the throughput that was proved against it. The baseline returns when the latency does, unless the quick answers have lasted longer than it stood.
So a cold start's queue is soon forgotten. A successor inherits the baseline that was set aside. A usual latency can now be outvoted in time as well as in number, since no later traffic outnumbers a flood.

**Tests.** `LatencyModelTest.aFloodOfQuickAnswersIsForgottenSoonAfterItEnds` and the five after it.

**Cost.** After a backend becomes quicker for good, a slowdown within the next few hours is judged against its old latency.
