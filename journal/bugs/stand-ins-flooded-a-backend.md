# Stand-ins for late homes flooded a backend

**Found by** a tester, on real processes. It was never released.

**How it showed.** Seven servers in three zones had every key cached, before a backend that does 100 fetches a second. Three of them were stopped for 15 ms in every 55, as by a CPU quota.
Then 620 of 1,681 pages failed, and the backend got 1,384 fetches. Before the [intake](../intake.md), none failed, and it got 10.

**Cause.** A late home's keys went to a stand-in, which fetched those that it lacked. The design assumed that it had their spares. It has none if memory is short, if the backend has no feed, or if a key is seldom read.

**Fix.**

- A stand-in that lacks a key asks the late home for what it holds, and keeps the value. It fetches if the home has nothing.
- It may skip that wait while its backend is quick and has room, within `StandInBudget`. Each such fetch is charged the chance that the home had the key, and the charges may add a fifth to the fetches that were needed anyway. One in eight is also asked of the home, to keep that chance known.
- An ask to a stand-in travels on the `FLEET` leg. So a stand-in that has not heard of the home's lateness still goes to the home.
- A peer that is known to be late may be silent for 60 ms, or a quarter of the deadline, before it is passed over.

The same real run now has no failed or slow page of 1,687, and 9 fetches.

| not chosen | why |
| --- | --- |
| Always asking the late home | The keys that are fetched set a page's time, and the home lacks those. They would wait for it for nothing. |
| Fetching until the backend queues | A backend's room cannot be seen until it is gone. |
| Charging every skipped wait in full | It needs no samples, but a backend whose keys are all new would then wait for late homes, at no gain. |

**A wrong guess.** A first form of the test still made 150 fetches, and I blamed stalls that outlasted the patience. The longer patience changed nothing there. The test had read only new keys just before, and the allowance that those earned takes a second or two to fade.
The longer patience stays, since a home that counts as silent has its keys fetched with no budget, but its gain was not measured by itself.

**Cost.** A stand-in's first read of a key that the late home holds waits for that home. An ask to a late peer that then dies waits up to 60 ms, in place of about 10.

**Tests.** `LimpingServerTest.keysThatLateHomesHoldAreNotFetchedAgain` made 1,677 fetches in one cell and 1,153 in three, and now makes under 20. `aBackendThatHasNewKeysTooGetsFewMoreFetchesForLateHomes` made 2,685 and 2,289 for 1,000 new keys, and now makes under 1,300.
