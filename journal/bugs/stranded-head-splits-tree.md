# A head that reached only its own cell made that cell's drops late

**Found by** an independent, model-run test on 18 real servers, with two cells in each zone. A dropped value was served up to 2.43 s after its drop, in three rounds of eight. 0.9.0 served none.

**Cause.** The head still answered its followers, so they did not search. The root follows only the first server of each zone, which was in the other cell. That left the turns, which are slow while many streams grow.

**Fix.** A head says in its batches that it is stranded: a wave of its search has found no way on, or it has no neighbour in another cell. The next four servers of its cell then also follow the first server of each zone.

| option | verdict |
| --- | --- |
| A long offer at once, on a turn that shows another root | Not built. It leaves a cell of a large fleet to wait for turns for as long as the cut lasts. |
| Every follower searches | Rejected on paper. Each server of a zone that is cut off would hail the whole fleet. |
| **Four followers follow other zones** | Kept. |

**Figures.** The same test then had no dropped value in eight rounds.

**Cost.** While a cell is cut off, four more of its servers each hail one server of each zone four times a second.

**Test.** `DropFailoverTest.aHeadInAZoneOfSeveralCellsMayReachOnlyItsOwnCell`, in which one case of four failed before the fix.
