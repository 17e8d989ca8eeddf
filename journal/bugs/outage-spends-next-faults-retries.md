# An outage left no retries for the next fault

**Found by** the project's audit. In the `postgres` trial, 20 lookups timed out as the replica was cut off, 4 s after the primary had come back from a crash.

**Cause.** By reading: the outage spent the budget's 64 tickets, which came back at one a second.

**Fix.** They all come back once no lookup has needed a retry for 2 s. Earning them by good fetches would be too slow for a cache that mostly hits.

**Cost.** A backend that fails in bursts over 2 s apart can get 64 retries from each server in each burst.

**Also seen.** In one `longer-bound` trial before this fix, on four very busy cores, three pages timed out in the first 110 ms after a home was cut off from its database.
All were on a server that had started 4 s earlier, so its retries may have had to log in first. That is not proven. The trial's four late pages all came within about 2 s of the audit's own longest stall.

**Test.** `OwnFetchLostTest.anOutageThatIsOverLeavesRetriesForTheNextFault`.
