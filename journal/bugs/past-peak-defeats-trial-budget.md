# A past peak keeps a fetch budget too large

**Found by** an independent, model-run test of the fixes to the fetch budgets. The first cause below was never released.

**Showed as** every page failing for 25 s, in one run of three, after a hung backend came back with a twentieth of its former capacity. The excess was 73%.
With an eighth of its workers left, 100% failed, and 99% on the build before that fix. In virtual time it needs no hang: a backend that had served five times its
present load, and could now serve a third of it, failed every miss for good. With no such peak, 70% failed.

**Cause.** There are two, and both trust what the backend once did. The [fix for hung keys](hung-keys-throttle-quiet-backend.md) sizes a trial by the most that it has served, so its queue
can outlast every fetch. And no cut goes below the workers that it has been seen to have, since fewer fetches than that should meet no queue. That suits a backend that has
slowed, but at one that has lost most of its workers, so many fetches still queue past the deadline.

**Fix.** [The budget is now found by trial alone](../backend-limit.md), and one that gets no answers halves while it is full. That page has the costs.

None of the earlier patches below was kept. All but the second were compared in virtual time, on 40 seeded cases each of slowdowns, delays, surges, outages, hung keys and slow shards.

**Tried and failed.**

| change | at a backend that lost its workers, under 1,500 pages a second before | elsewhere |
| --- | --- | --- |
| A trial that is full shrinks to the present load. | Every miss still failed, by the second cause. | More failed after 7 outages of 40, by up to five times. |
| Past workers are not believed while over 4% of answers are late. | With the first change, 74 to 97% failed, where the excess was 73%. | `aBudgetDoesNotOutlastASurgeAtABackendThatIsTooSlowForTheGoal` failed. |
| Nor while the mean answer is late. | The budget swung: 80 to 100% failed. | More failed after 3 delays and in 1 slowdown. |
| They are never believed. | With the first change, 72 to 91% failed. | More failed in 9 cases. One slowdown failed 5,205 lookups in place of 2,929. |

**Test.** `OverloadOrFaultTest.aBackendThatHasLostMostOfItsWorkersFailsOnlyItsExcess` and `aBackendThatComesBackFromAHangWithFewWorkersFailsOnlyItsExcess`.
