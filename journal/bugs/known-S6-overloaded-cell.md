# An overloaded cell answers late

**Found by** the project's own benchmark, and traced by an independent, model-run stress test.

**Showed as** 347 to 3,073 pages past their deadline in five half-second surges, with ten servers on four cores.

**Cause.** Each server logged its long turns and its late replies. In a surge, pooling clients open a connection for every page that waits, and a new connection costs
about three refusals. Turns then take 150 to 350 ms, with the loop running for a fifth of that. A page is late because its connection waited to be accepted, or because its timer ran late.
The first surge is the worst, when the compiler takes a quarter to a third of the cores.

**Fix.** In part, and the totals below do not show a gain.

- Linux doubles a process's table of open files as it fills, which stopped a thread for 26 to 43 ms each time. A sidecar now grows it before it listens.
- A miss's margin was set when it began, so those that began with the surge had the narrow one. In the second half of its deadline a miss now follows the forecast of stalls.
- The reply of a miss that had timed out waited behind that turn's refusals. It now goes first.

**Open.** A starved server still leaves new connections waiting for over half a second.

All runs were on a machine whose other cores were busy, where a lookup's time in the surges ranged from 9 to 20 µs. Late pages, in the order of the runs within each row:

| build | five surges | `highest-rate.yaml --cpus 0-3` |
| --- | --- | --- |
| 0.4.0 | | 0, 6, 11 |
| Before | 987, 1,771 | |
| No hub | 1,824, 2,546 | |
| No hub and no ticks | 4, 2,597; 286 with no speculative compiling | |
| The fix, and refusing at once (below) | 718, 1,923, 800, 1,222 | 35, 29 |
| That, with no hub and no ticks | 176, 1,605 | |
| The fix as it stands | 409, 2,358; 5,609 with nine cores in all, not twelve | 150, 12 |

Three earlier runs with no hub had 2, 0 and 21. That did not repeat, and late pages were spread over the servers, so the hub and ticks stay.

**Tried and failed.**

- Refusing at once every page that a stalling, shedding loop had no time for. It [kept a busy sidecar refusing its hits](sidecar-refuses-hits-for-good.md), and was undone. Prototypes with it had 27 and 72 late pages.
- Slicing a turn's refusals: 11,166 and 6,350. Accepting then came first, and drew still more connections.
- Accepting every waiting connection in a turn: up to 2,834 on one server, beside servers that had under 300. Accepting 64 and not 256: 24 for one surge, but no better in mixed fleets.
- Counting a page's age in the queue from its arrival. It helped only together with refusing at once, and would shed after a single pause.
- No speculative compiling: 4,066 for one surge.
- Using no hub while a server's loop is short of cores. At half size it was within the noise.

Ten other runs of prototypes, most with several kinds in one fleet, had 322 to 6,743 late pages.

**Cost.** A start opens and closes up to 16,000 files. On a loop that has stalled twice, misses that were already waiting fail early too.

**Test.** `StartAndStopTest.theKernelHasRoomForACrowdOfClientsBeforeTheFirstComes`, and `DeadlineTest`'s
`aMissThatIsWaitingFailsEarlyOnceItsLoopHasStalledTwice` and `whatADueTimerLeavesToDoComesBeforeABacklogOfPages`. What is open shares `OpenBugsTest.aMissEndsByItsDeadlineWhileItsLoopHasNoCore`
with [known-S5-late-when-short-of-cores](known-S5-late-when-short-of-cores.md). No test shows the wait to be accepted.

**Since [the gate](../processor-gate.md)** replaced the earlier rules for shedding: 30 pages were late in five surges, the longest taking 635 ms, in one run. The test of failing early went with the forecast.

**Since the [longer warm-up](../warm-up.md)**: no page was late in five surges, and the longest took 520 ms, in one run on eight cores.

**In 0.7.0**: ten servers on four quiet cores had no late page in five half-second surges from 8,000 to 30,000 pages a second. The longest page took 571 ms. A run whose cores were shared with other work had 1,847 late pages.

**Since [refusing at the read](../refusals.md)**: at half the size, on two cores, no page was late in five surges, before or after. The longest took 561 and 543 ms. Steps to five times a fleet's capacity still have late pages.
