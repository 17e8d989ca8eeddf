# An overloaded sidecar refused a page's hits with its misses

**Found by** a model-run review of the tests.

**Showed as** `OVERLOADED` for keys that were in the cache, even after one pause or at a slight overload.

**Cause.** 0.6.0 gave the excess pages their hits, with up to half of the loop's time. That took the time that whole pages needed, so the tier was [removed](../processor-gate.md) for 0.7.0, with its checks.

**Fix.** The tier is back, under a `HitAllowance`: an eighth of the time spent on starting whole pages, and at most 30 ms at once. A page that is refused whole is charged what its hits would have cost.
So either the whole excess gets its hits, or almost none of it does, and a deep overload is served as in 0.7.0. A plain share would have cost an eighth there too, where the fleet is already near its floor of 80%.
The allowance alone made pages wait too long after a stall, so pages that are 250 ms old, or would be after another stall, get hits for only 2 ms of a turn.

**Cost.** In the tests' model, up to a ninth fewer whole pages in a moderate overload. Far past capacity hits are still refused: there is no time for them. `scripts/overload` has not been run since.

**Tests.** `AdmissionQueueTest.shortStallsCostNoPageItsHits`, `atThreeTimesCapacityTheExcessGetsItsHits` and `DeadlineTest.anOverloadedServerCountsTheWaitAndThenServesOnlyHits` have 0.6.0's costs and limits.
With hits of 50 µs, no rule can pass both the second test and the floor of 4,900 whole pages in `atThreeTimesCapacityTheExcessIsSoonRefused…`: 10,100 pages' hits take 505 ms of the 5 s.
That test had no cost for hits. It keeps its load and its floor, with hits of 250 µs.
