# A fetch budget keeps a backend overloaded after the cause has gone

Fixed for a surge and a cold start.

**Found by** [`retry-storm.yaml`](../../scenarios/retry-storm.yaml), the first scenario in which clients retry and backends slow under load. Until then no simulated overload had outlived its cause.

**Showed as** two thirds of pages still slow a minute after a 10 s surge, at a rate that had kept the backend half busy before.

## Which overloads last

Each of that file's four causes was run alone, at 65 s, on seeds 1 to 3. The figures are the seconds from the end of the cause to the end of the last window over the goal.
Windows are 5 s long. "Never" means that the last window, 55 s or more after the cause, still had 34 to 72% slow pages.

| clients retry | backends slow threefold | slow backend | surge | backend down | every server crashes |
| --- | --- | --- | --- | --- | --- |
| no | no | 0, 0, 0 | 0, 0, 0 | 5, 5, 5 | 4, 4, 4 |
| yes | no | 5, 5, 5 | 5, 5, 5 | 5, 5, 5 | 4, 4, 4 |
| no | yes | 5, 5, 5 | 20, 5, 5 | 5, 5, 5 | 19, 19, 19 |
| yes | yes | 5, 5, 5 | never, never, never | 5, 5, 5 | never, never, never |

With retries and a milder slowdown, on seed 1, the surge and the crash ended after 5 and 9 s at a factor of 1.5, and after 10 and 24 s at a factor of 2.

The budgets do help. With `--pacing off`, the whole file never recovers even from its first cause, the slow backend.

## Cause

`FetchBudgetController` steers the p96 of a backend's latency to the fleet's goal. It assumes that a queue adds only waiting, so that a backend serves as many fetches behind a queue of 100 ms as behind none.
This backend serves about a third as many.

On seed 1, `profile` needs about 700 fetches a second, and can serve about 1,400 with no queue. A minute after the surge it was serving 490 a second, with all its workers busy.
So the demand is over what it serves, the budget stays full, and the queue stays at the aim. The controller sees nothing wrong, since latency is on target and no cut has cost throughput.
It never tries a shorter queue, and it does not use the fact that the backend served more before.

Retries close the way out. They took the lookups of `profile` from 800 a second to 2,200, so the queue never runs short by chance. Without retries the same state did end, within 20 s.

## The check of that cause

A throwaway change fixed the aim at 30 ms, in place of 150 ms. With retries and the threefold slowdown, the surge then ended after 5, 5 and 5 s, and the crash after 19, 19 and 14 s.

That is no fix. A fixed aim would starve a backend whose usual latency is longer, and servers hold nothing back while the mean wait is under 50 ms.

## A partial cure

A surge or a cold start now gets [a price](../whole-pages.md) from each server, which aims at a queue of 45 ms and acts before the controller does. The surge in `retry-storm.yaml` then ends within 5 s.
The price first gave up here, since the backend served so little while the first backlog drained. It now spends no credit while that backlog is out.

It still gave up 8 s in, because the slowed backend served less than usual, and the budget then took over. The second fix is that a price which brings the wait back to calm is never spent. The overload then ends within 5 s of the surge.
We had blamed the price's aim. A shorter aim passed the test too, but made fewer pages whole.

A budget still aims at the goal. So a backend that loses capacity by itself, slows further under a queue, and gets retries, has only the earlier cure: the table's first column.

**Test.** `LastingOverloadTest.anOverloadEndsWithItsCauseThoughClientsRetryAndTheBackendSlowsThreefold`, which failed until the second fix.
