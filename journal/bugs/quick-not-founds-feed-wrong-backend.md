# After a flood of quick answers, a healthy backend looks overloaded and takes others' space

**Found by** an independent, model-run test of the allocator. It still did 90 s later.

**Cause.** `LatencyModel` takes one quick window as usual.

**Open.** No fix has been tried. Remember the former latency and return to it, but never to a cold start's queue.

`LatencyModelTest.aFloodOfQuickAnswersIsForgottenSoonAfterItEnds` shows the bug, and is expected to fail.
