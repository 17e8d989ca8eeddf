# A test of the warm-up counted what a feed's timers got compiled

**Found by** a run of all the tests. `StartAndStopTest.aServerThatHasFinishedWarmingUpHasLittleLeftToCompile` counted 103 compilations in 3,000 pages, where it allowed 99.

**Cause.** The test was wrong: its count grew with the time that the pages took. A ready server that got no page at all compiled 315 methods in 50 s, and up to 23 in one second.
Most ran on the Redis feed's timers. Without that feed, an idle server compiled about 2 a second. The 3,000 pages gave 56 and 61 on two quiet cores, and 81 beside two busy loops.
The failing run left no list of methods, so that this caused it is inferred.

**Fix.** The test also runs an idle twin, and leaves out the first compilation of each method that the twin compiles anyway. That took one run's count from 60 to 42, so its limit went down from 100 to 80 to stay as strict.
The test of optimised methods still has the feed, and is unchanged.

**What failed.** Taking the feed out of the test gave a steady 53, but a review found that weaker, since pages then skip the feed's code. `feed: immutable` gave 127 and 113, probably since the warm-up does not rehearse that kind of backend.

**Cost.** None.
