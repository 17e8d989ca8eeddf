# Pages end past their deadline when a core is shared

**Found by** an independent, model-run check of clients' records, from the project's own records.

**Showed as** 654 of 5,965 pages over 600 ms, the longest 1,205 ms, at a server that shared one core with ten busy processes.

**Cause.** A miss is failed by the event loop that began it. A loop with a tenth of a core is away for longer than the margin.

**Open.** A process that is not running cannot answer. The margins that [earlier work](../overload.md) added lessen it; nothing more was tried.

**Cost.** None.

**Test.** `OpenBugsTest.aMissEndsByItsDeadlineWhileItsLoopHasNoCore`, expected to fail.
