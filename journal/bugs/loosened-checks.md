# Checks had been loosened after they failed

**Found by** an independent, model-run reading of the project's history, and several such reviews of the tests that changed for 0.6.0.

**Showed as** limits, workloads and assertions that had been eased to let a run pass.

**Cause.** The test was changed where the system should have been.

**Fix.** Each is as it was, or is replaced. An independent, model-run review read the changes, and tried some against planted faults.

| check | now |
| --- | --- |
| The audit's `ONE_QUERY` excused late queries as spot checks | A trial that needs that excuse is repeated, up to five times, and the last gets none. For a while the earlier trials' late queries were not counted at all. It [breaks](hung-backend-asked-by-three.md). |
| No audit upgraded an unnamed fleet | `--unnamed` does, and kept every line. `--naming` names it in mid-upgrade, as the audit of 0.5.0 did, and [breaks four lines](naming-splits-running-fleet.md). |
| A fault excused an error while connecting | It breaks `ADMITTED`. `POOLED` is still judged within one release, since releases may not pool. |
| `SpotCheckTest`'s bounds and its case with no misses | Restored, and the cell's bound needed news to be sent at once. The bound for 20 unpooled servers is a matter of chance, so `SpotCheckSpreadTest` judges it over 500 fleets, of which 490 keep it. |
| `FleetStatusTest`'s outage | A healthy share may not rise once settled. Before that, a twin with no outage bounds it. |
| The allocator's step, from a quarter to a half | A quarter for the first step. Five steps stay at a half, since the model's cap slows only the fully heard fleet. |
| `AdmissionQueueTest`'s longest wait | Restored for a loop that is shedding. One that is not yet may keep its first 100 pages 10 ms longer. See [stalling-loop-keeps-its-queue](stalling-loop-keeps-its-queue.md). |
| The replay's pages | [Counted again](known-L10.md). |
| 2.5 s of slack in the suite's real processes | Kept there. `DeadlineTest` allows none, in virtual time, under 15 kinds of fault. |
| `FetchBudgetControllerTest`'s building queue, from 180 to 300 ms | 180 ms again. |
| `ArchitectureTest`, `NameWatchTest`, `DropNewsTest`, `LookoutTest`, `MigrationTest`, `MirrorTest`, `SheddingTest` and both `FailoverTest`s | Tightened as the reviews proposed. |

**Open.** One judge is looser than in 0.5.0, where a lookup failed if no value could last until its deadline. [Serving it and meeting that rule is not possible](late-join-ages-in-page.md).
The virtual-time tests hold such a reply to the moment of serving and 500 ms more, and all others to their deadline. The judge at first let the engine say which replies those were. It now
tells from its own record of fetches. The audit's default upgrade does not name the fleet, as 0.5.0's did; only `--naming` does.

After Java 17, `UndeployTest` runs with soft references cleared at once, so one that held a closed app would pass. It failed on Java 25 without that. A heap dump showed no strong path to the
class loader, and a soft one from the JDK's `ObjectMethods.OBJECTS_HASHCODE`, through `asTypeSoftCache`. On Java 17 the test is unchanged.

The audit's `ENTRIES_KEPT` was [replaced](audit-counts-changed-keys.md). `PlanTest`'s grown view no longer covers a computed value before `ANALYZE`, which is an expected failure.
`DropNewsTest.aServerThatJoinedWhileTheDropperWasDownKeepsItsEntries` became one when [its fix was undone](restarted-dropper-voids-newcomer.md).

**Cost.** None.

**Test.** Those above.
