# A server that had been suspended ignored the drops and verdicts that it missed

**Found by** an independent, model-run check of clients' records.

**Showed as** 200 of 200 dropped values, 20 s after the server woke. The server that had dropped them took 96 back.

**Cause.** Drops and verdicts travel with their ages. The receiver counted those back on a clock that had stood still, so they seemed to be from before it held any value.

**Fix.** A drop counts as no earlier than the last waking. A server that has been suspended since its feed began makes up for a verdict, however long ago that seems to have ended.

**Cost.** Such a server may end entries for a drop or a verdict that was truly older than they are.

**Tests.** `LateDropsTest.aServerThatWasSuspendedForLongerThanItHadRunHeedsTheDrop` and `MissedVerdictTest.aServerThatWasSuspendedForLongerThanItHadRunGivesUpItsOldEntries`.
