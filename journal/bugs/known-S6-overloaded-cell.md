# An overloaded cell answers late

**Found by** the project's own benchmark, and traced by an independent, model-run stress test.

**Showed as** 347 to 3,073 pages past their deadline in five half-second surges, with ten servers on four cores.

**Cause.** Only a page's own event loop can fail it, and under a surge one turn of that loop takes 120 to 340 ms. The hub seems to make it worse: with none, three runs had 2, 0 and 21 late pages.

**Open.** It is not mended. With [earlier shedding](stalling-loop-keeps-its-queue.md), one run at full size on a busy machine had 738 late pages, the longest 811 ms.

**Tried and failed.** Using no hub while a server's loop is full or short of cores. At half the load on two cores of a busy machine, two runs had 1,777 and 8,666 late pages, against 4,144 and 10,897 without the change. That is within the noise and no cure, so it was not kept. It has not been tried at full size on a quiet machine.

**Cost.** None.

**Test.** It shares `OpenBugsTest.aMissEndsByItsDeadlineWhileItsLoopHasNoCore`, which is expected to fail, with [known-S5-late-when-short-of-cores](known-S5-late-when-short-of-cores.md). That shows a deadline waiting behind the loop's other work. No test shows the hub's part.
