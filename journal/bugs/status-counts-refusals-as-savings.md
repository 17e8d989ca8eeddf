# `status` counted refused lookups as hits and savings

**Found by** a model-run test of overloads, in which no key was read twice.

| it said | cause | fix |
| --- | --- | --- |
| 29.9% of lookups are kept off the backends | A minor lookup that gave way was neither a fetch nor a failure. | It counts as a miss, as does an optional lookup that was left out with no fetch. |
| 504 fetches `if shared`, against 197 | The model takes every miss for a fetch. | It gives no figure while over 1% are refused. |
| Its lookups time out, when all had been refused at once | The reports count both alike. | While a backend has a price, the alarm names both. |

**Tests.** `RefusalsInStatusTest`.
