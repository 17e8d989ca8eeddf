# An outage left no retries for the next fault

**Found by** the project's audit. In the `postgres` trial, 20 lookups timed out as the replica was cut off, 4 s after the primary had come back from a crash.

**Cause.** By reading: the outage spent the budget's 64 tickets, which came back at one a second.

**Fix.** They all come back once no lookup has needed a retry for 2 s. Earning them by good fetches would be too slow for a cache that mostly hits.

**Cost.** A backend that fails in bursts over 2 s apart can get 64 retries from each server in each burst.

**A twin.** The next run of that trial failed nothing at the replica, but four keys of one page as a home was cut off from the primary. An overdue lookup that found no ticket was not queued, as one with an error is, so only 64 could be retried at once.
It is now queued. That fits the run, and `SickHomeTest.aLargePageIsServedWhenTheHomesRouteIsFirstCut` shows it.

**Also seen.** In one `longer-bound` trial before this fix, on four very busy cores, three pages timed out in the first 110 ms after a home was cut off from its database.
All were on a server that had started 4 s earlier, so either it had over 64 at once, or its retries had to log in first. Neither is proven. The trial's four late pages all came within about 2 s of the audit's own longest stall.

**After both fixes,** one run of each trial was made, on four cores of a busy machine. `longer-bound` failed no lookup needlessly, and `postgres` failed one as its replica froze, with only two servers up.
But pages past the deadline rose from 4 to 14 in `longer-bound`, and from 1 and 0 to 8 in `postgres`, by up to 144 ms. Those that were printed came while the database was held or stopped. The retries' own work may have a part in that, which was not traced.

**Test.** `OwnFetchLostTest.anOutageThatIsOverLeavesRetriesForTheNextFault`.
