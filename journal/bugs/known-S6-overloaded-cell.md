# An overloaded cell answers late

**Found by** the project's own benchmark, and traced by an independent, model-run stress test.

**Showed as** 347 to 3,073 pages past their deadline in five half-second surges, with ten servers on four cores.

**Cause.** Each server logged its long turns and its late replies. A surge makes pooling clients open a connection for every page that waits, and a new connection costs
about three refusals. Turns then take 150 to 350 ms, with the loop running for a fifth of that. Four things of ours made it worse:

1. Linux doubles a process's table of open files as it fills, and each time stopped the loop for 26 to 43 ms.
2. A loop that was shedding still held pages for up to 250 ms, so clients kept opening connections.
3. A miss's margin was set when it began. Those that began as the surge did had the narrow one, and their timers ran late.
4. The reply of a miss that had timed out waited behind that turn's refusals.

**Fix.** In part. A sidecar grows the table before it listens. A loop that sheds and stalls leaves no page for its next turn. In the second half of its deadline
a miss follows the forecast of stalls as it changes. A turn that may shed comes after the timers' replies.

**Cost.** A start opens and closes up to 16,000 files. On a loop that has stalled twice, misses that were already waiting fail early too, and while it sheds it refuses hits that it might have served up to 220 ms later.

**Test.** `StartAndStopTest.theKernelHasRoomForACrowdOfClientsBeforeTheFirstComes`, `AdmissionQueueTest.aStallingLoopThatShedsLeavesNoPageWaiting`, and `DeadlineTest`'s
`aMissThatIsWaitingFailsEarlyOnceItsLoopHasStalledTwice` and `whatADueTimerLeavesToDoComesBeforeABacklogOfPages`. What is open shares its test with [known-S5-late-when-short-of-cores](known-S5-late-when-short-of-cores.md).
