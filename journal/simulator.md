# Making the simulator fast enough for true size

## The problem

`larkspur.yaml` makes 1.5 billion lookups, and a run should take under 15 minutes: 600 ns a lookup, through the
shipping engine, store and attribution. Scaling the scenario down is no way out, since a cache that refills in a minute
hides exactly the failure that matters at 32 GB.

## First design: one thread (commit 3f4370b)

One seeded event loop, a timer wheel, a plain queue for messages, and pages drawn on a second thread. I expected about
500 ns a lookup, and planned to win the rest by overlapping cache misses. That guess was wrong by four to eight times.

| run, on a shared 32-core machine | time for a lookup |
| --- | --- |
| 40 servers, first minute, pool off | 3.3 to 3.7 µs |
| the same, pool on | over 5 µs |
| 5 servers, 35 minutes, our store | 1.6 µs |
| 5 servers, 35 minutes, exact LRU | 0.9 µs |

The profile had no hot spot, only loads: the index bucket, the segment table, the entry's header, the sampled key
table. A pointer chase on that machine took 147 ns over 8 MB and 262 ns over 2 GB, so its L3 was of no use. Forty
stores take turns, so even their small tables are never in L2. The simulator's own code was about a tenth of the time,
and no tuning of it could matter. At best the run would take 50 minutes.

## Options

| option | verdict |
| --- | --- |
| Simulate a few servers and multiply | Kept as `--servers`, for previews only. Queues of a few workers behave differently, and a pool of 5 is not a pool of 40. |
| Run each server for 50 ms at a time, against the queue length of the step before | Not built. It would parallelise well, but the onset of overload is the thing being measured, and it cannot carry peer messages. |
| Optimistic execution with rollback | Not built: the shipping code has no undo. |
| Conservative steps of one message delay | Built. It is exact. |

## What runs now

No machine can affect another in less than 0.25 ms, so within such a step they can run on different threads. Each step
has two phases, servers and then services (backends, controller, clients), so the tables that one side writes and the
other reads need no lock. Without pooling a server can be reached only by a round trip, so steps are 0.5 ms. Ties are
broken by each sender's own count, and a test asserts that 1 and 3 threads give equal results.

A step holds only one to three pages, so the limit is balance, not work. On an 8-core virtual machine:

| version, pool off, 8 threads | time for 120 simulated seconds | threads waiting |
| --- | --- | --- |
| a thread preloads the next page in a step that has no page | 22 s | 61% |
| it preloads five keys at a time while it waits at the barrier | 17 s | 51% |

Preloading is `touchIndex` and then `touchEntry` for a page's keys. It changes no result, so it can fill any gap.
`touchEntry` itself overlapped far less than I hoped, at about 400 ns a key: it is three dependent loads, with
branches between.

With the pool on, the same 120 s took 40 s. A page's 17 or so peer replies reach one server at the same instant, and
their writes to its store take about 50 µs that no other thread can share or prepare. More threads would not remove
that.

Threads spin, since a step is shorter than a wake-up. So that a busy machine does not stall every step, the caller
takes over any job that has not started within a few microseconds. At a load average of 48 on 32 cores, one simulated
minute took 50 s on 1 thread, 18 s on 4 and 15 s on 8.

## Checking every read

The promise checker costs a concurrent map lookup for each read. Instead, a value's version is the backend's count of
writes when it was read, and a direct-mapped table holds the last write to any key in each slot. If the version is not
behind its slot, the value is current. Only the rest go to the checker, which stays the one judge of staleness. Tests
break the store in three ways and assert that each is caught.

## Smaller choices

- A backend's queue is a heap of the times at which workers fall free. Service is first come, first served, so a
  fetch's fate is known when it arrives, and it needs one event rather than three.
- Zipf draws use an alias table over bands of ranks, with rejection inside a band. It is exact, a few KB for any key
  count, and 0.2% of the profile.
- A longer controller cycle was first made by holding back the controller's ticks. Its election takes a gap of over
  1.5 s for a pause and starts listening again, so the controller now takes the number of rounds to a decision.
- The first scenario generator made only 2 hard scenarios in 12: small backends were rounded up to two workers, and so
  never overloaded. It now picks offenders among backends with real load, which gives 8 in 12. It was calibrated on the
  baselines alone.
