# A 280 ms backend's pages fail while a cell warms up

**Found by** an independent, model-run check of clients' records, from the project's own records.

**Showed as** 232 of 1,518 of its pages failing in the first 5 s of eight cold servers on three cores. A later run, on cores that were shared, failed 481 of 1,315. On a busier machine 975 of 1,537 failed, and 1,030 of 1,482 with the [mends for surges](known-S6-overloaded-cell.md).

**Open.** It is the [cold server](known-S9-cold-server.md), whose slow first pages use up the 170 ms that this backend leaves of the deadline. The test is there.

**Since the [longer warm-up](../warm-up.md)**: 175 of 1,421 pages failed, because eight servers on three cores reach the warm-up's limit of 20 s. With `TAILBLAME_WARM_UP=70s`, none of 1,442 did.

**In 0.7.0**: 3 of 1,349 and 24 of 1,470 pages failed, on cores that other work also used. On a very busy machine, 238 of 1,371 did.

**Still open** for a server that reaches the warm-up's limit of 45 s. Staying unready until the warm-up ends would cure it, and was not built: the ports open only after the warm-up, and the manual gives a liveness probe a minute.
A starved server would be killed at each start. A sidecar could answer that probe first, but an app's probes are its own.
`StartAndStopTest.aServerWhoseWarmUpReachedItsLimitHasLittleLeftToCompile` used to cut the limit to 1 s. It now keeps the usual limit, and stops the server for 45 s of its warm-up. Pages then compiled 319 methods, where 100 are allowed.
