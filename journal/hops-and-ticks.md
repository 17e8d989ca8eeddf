# What sets the median page on real machines?

## The problem

`worst-friday.yaml` had a p50 of 26 to 30 ms on forty machines, where [the limit is about 6](where-the-time-goes.md). A miss made up to three round trips, each leg waited for a tick of 3 ms, and a page waited for its slowest miss.

## The trials

Forty machines of 8 cores served a steady 20,000 pages a second, with no events. The fleet switched design every 10 s by the wall clock, with [this patch](hops-and-ticks.patch).
A TCP round trip between sound machines took 1.4 to 2.9 ms at the median. Hosts withheld cores from some machines throughout, and not evenly in time, so differences under 2 ms are noise.

The three *cold* backends are `ads`, `profile` and `loyalty`, which make most of the fetches. The first trial had rests, and no [intake](intake.md). Each cell has the windows of its last whole pass.

| tick | route | p50, ms | misses, % | a server's cores |
| --- | --- | --- | --- | --- |
| 3 ms | As in 0.9.0 | 42, 37 | 4.6 | 0.93 |
| 1 ms | The same | 32, 34 | 4.4 | 0.98 |
| None | The same | 31, 31 | 4.4 | 1.10 |
| None | All go straight to the fleet home | 24, 23 | 4.2 | 1.04 |
| None | `ads` and `profile` are fetched at once | 19, 25 | 5.5 | 1.10 |
| 3 ms | Both | 31, 29 | 5.6 | 0.85 |
| 1 ms | Both | 24, 21 | 5.5 | 0.95 |
| 0.5 ms | Both | 20, 18 | 5.4 | 0.94 |
| None | Both | 23, 26 | 5.5 | 0.99 |
| None | Both, and `loyalty` too | 16, 18 | 5.8 | 0.95 |

The second trial had the intake. Its misses fell as the caches warmed, so the last column compares only roughly.

| tick | route | p50, first pass | second pass | a server's cores | misses, %, in the second pass |
| --- | --- | --- | --- | --- | --- |
| 3 ms | As in 0.9.0 | 32, 30 | 24, 24 | 0.83 | 2.4 |
| 3 ms | **The cold backends go straight** | 26, 26 | 22, 21 | 0.82 | 2.2 |
| 1 ms | The same | 20, 22 | 18, 17 | 0.90 | 2.2 |
| None | The same | 20, 20 | 15, 17 | 0.99 | 2.1 |
| The loop never sleeps | The same | 19, 18 | 17, 16 | 1.08 | 2.0 |
| 1 ms | All go straight | 22, 21 | 21, 19 | 0.90 | 2.7 |
| 1 ms | The cold backends are fetched at once | 16, 15 | 17, 16 | 0.85 | 6.1 |
| None | The same | 13, 14 | 15, 16 | 0.95 | 5.7 |

The simulator gave the bytes. It ran a tenth of the workload on forty servers, with no ticks, and with messages that take 1 ms and a long tail.

| route | p50, ms | misses, % | bytes a lookup between zones |
| --- | --- | --- | --- |
| As in 0.9.0 | 9.9 | 3.7 | 75 |
| All go straight | 8.7 | 3.7 | 549 |
| The cold backends are fetched at once | 7.1 | 6.3 | 25 |
| Both | 7.2 | 6.3 | 478 |

## The route

**Misses that are often fetched now go straight to the fleet home.** With disks, a cell's home has 94% or more of the other backends' keys, so their stop seldom adds a trip. The cold backends' stop served 31 to 55% in the simulation.
That was just over [the old limit](straight-to-the-fleet-home.md) of three in ten, so the very misses that set the median made all three trips. They also stopped whenever any server of the fleet was silent, which on these hosts is most of the time.

| not chosen | why |
| --- | --- |
| Always going straight | Seven times the bytes between zones. It gained 7 ms with no intake, by passing slow servers, and nothing with it. |
| Asking both homes at once | The same bytes, and more messages. Not built. |
| Fetching at once, for backends whose asks often end in a fetch | It gains 1 to 6 ms, and the fleet makes 1.7 to 2.8 times the fetches. I had expected the pool to save a tenth of those backends' fetches, as it does with no disk. With disks it saves a third or more. A backend's room cannot be seen until it is gone, so this stays [a remedy for a shortage](reach.md). |
| Fetching beside the ask, and giving the value to the home | The same fetches, and a home would have to trust a value that it did not ask for. Not built. |
| A loop that never sleeps | I guessed that it would escape a host's delay in waking a core. It gained nothing. |

In a fleet of over 128 servers no miss goes straight, since every server would then talk to every other. That is a round trip more than 0.9.0 made for a cold backend there.

Simulated with seed 1, before and after:

| | slow pages, % | misses, % | bytes a lookup between zones |
| --- | --- | --- | --- |
| `lean-cut` | 0, 0 | 8.12, 8.11 | 428, 428 |
| `lean-split` | 4.61, 4.36 | 10.8, 10.8 | 472, 490 |
| `lean-crash` | 14.0, 14.1 | 10.9, 10.9 | 384, 385 |
| `lean-zone-loss` | 0, 0.001 | 8.28, 8.53 | 343, 330 |
| The same, with seed 2 | 0, 0.005 | 8.58, 8.59 | 333, 332 |

## The ticks

Ticks of 3 ms added 5 to 9 ms to the median, and saved a sixth of a core on a machine that had four idle. But [on a machine that forty servers share](ticks.md), they save a quarter of the time a lookup.
A server's loop is about equally busy in both places, so its load cannot tell them apart. Nor does a loop with a core of its own gain capacity from ticks. Waiting for a core [comes too late](ticks.md#scarcity-was-the-wrong-signal) to be a signal.

So the tick follows the part of the server's cores that anything uses. It is 0.5 ms up to a third, and has its full length from a half. The two limits were chosen from these two workloads, so neither is an independent test.

In a third trial, with that rule, the forty servers chose 0.5 ms or less about nine times in ten. Its p50 was 26 ms on that hour's hosts, against 25 with no ticks, for 0.96 cores against 1.02.

Sending only the fetched keys' messages at once was not built. A page has two such keys, and each wakes a loop four times. That is more wakings than a tick of 0.5 ms makes.

## What stands in the way of 12 ms

A whole run with these changes, the intake and other work had a p50 of 24 ms. On hosts about as bad, the run before them had 44. Its quietest phase had 16 ms.

The median page still has a key that is fetched. That takes one round trip to its fleet home, one to the backend, and the slower of two services, which is about 4.5 ms.
An ask's round trip between sound machines takes 4 ms at the median and 7 at p95, with ticks of 1 ms, and a page waits for the slowest of fifteen. With no ticks and no hop before any cold fetch, p50 was still 13 to 16 ms.
So none of these routes reaches 12 ms on this network, even at twice the fetches.
