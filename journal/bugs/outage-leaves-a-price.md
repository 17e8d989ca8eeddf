# An outage left a price on a backend that had room

**Found by** the audit's `zones` trial. A zone was cut off from everything for 10 s. For 0.5 s after its return, its servers refused pages with `OVERLOADED`, though the service was well.
They were the fleet homes of a third of the keys, so two pages on healthy servers of other zones were refused too.

**Cause.** A server puts a price on fetches once three lookups have failed while they waited for room under `max_fetches`, "though values keep coming". It asked only whether a value had come lately.
In an outage, hung fetches fill `max_fetches`, and lookups wait behind them. At the first tick after the outage, a value had just come, so the lookups that the outage had failed were counted.
The price then followed the backlog times the mean gap between values, which the outage had stretched.

The trial's record does not say which sign started its price. No controller had made a round by then, and in simulated time this sign came first in every case that was traced.

**Fix.** A lookup does not count if it was already waiting when values came again after a whole deadline with none. A queue that is really there still has a price one deadline later.

These are the pages that failed from 20 ms after an outage, for five seeds. Three servers read a backend that serves 10,000 fetches a second, with 150 pages a second of 1 to 50 new keys.

| the outage | before | after |
| --- | --- | --- |
| Replies are held for 0.7 s | 0, 10, 0, 5, 3 | 0 each |
| Replies are held for 6 s | 20, 1, 9, 0, 0 | 0 each |
| Requests are held for 0.7 s | 0, 8, 9, 0, 1 | 0 each |
| Requests are held for 3 s | 5, 13, 12, 11, 13 | The same |
| Requests are held for 6 s | 37, 12, 45, 37, 34 | 0, 0, 0, 18, 0 |

The failures that are left end within 0.12 s, while the backend works through the requests that were held.

**Test.** `WholePagesTest.lookupsThatWaitedThroughAnOutageStartNoPrice`, whose two cases both failed before.
