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
| Run each server for 50 ms at a time, against the queue of the step before | Rejected at first, for fear of blurring the onset of overload. It is the third design, and runs now. |
| Optimistic execution with rollback | Not built: the shipping code has no undo. |
| Conservative steps of one message delay | The second design. It is exact, and peers still move this way. |

## Second design: exact steps of one hop (commit d517d37)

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

Threads spun, since a step is shorter than a wake-up. True size took 14 to 47 minutes with the pool off, and 36 to 47
with it on.

## Third design: servers run 50 ms at a time

On the machine at hand a pointer chase took 19 ns over 1 MB and 207 ns over 2 MB: whatever left L2 went to memory. A
page touches some twenty backends' tables, and its server's next page comes forty pages later. So the cure was to let
one server make several pages in a row, which also removes nearly every barrier. Servers that do not pool meet only at
the backends' queues and the controller.

- **Writes and pages** depend on nothing, so they are made a step ahead. Readers see only those before their own time.
- **The controller** ticks at the ends of steps, so policies are on time.
- **Queues** are the approximation. After each step a backend puts that step's jobs through its queue in order, and
  records the waits each millisecond. A fetch in the next step reads its wait from the record. Pages are Poisson, so
  they see the queue's time average whichever instant they look at. A batch queues behind itself on a private copy.

| larkspur, cold caches, shared 32-core machine | second design | third |
| --- | --- | --- |
| pool off, CPU for a lookup, first minute with compilation | 6.5 µs on 1 thread | 3 to 4 µs on 4 threads |
| pool off, threads waiting | 51% of 8 | 5% of 4 |

### The mistake: a queue that judged for itself (commit 57bbfbf)

At first the backend took only arrival times, drew its own service times, and refused what it found overdue. Larkspur
agreed window by window, and I landed it. Then `generated-50005` gave 1.06% slow pages against the exact 4.19%, on
every seed. Under overload arrivals are not Poisson: servers hit their cap on fetches, and release them in bursts as
earlier ones fail. Several bursts saw the same short wait and were all served, while the queue charged for one, so a
backend served more than its capacity. Even steps of 1 ms gave 3.48%. Now the server decides each fetch's fate, and the
queue is charged for exactly the work served. Any excess lengthens the next step's waits, so capacity is conserved.

### How close it is

Windows over goal / slow pages, pool off, with the same pages but other service times.

| run | exact | 50 ms steps |
| --- | --- | --- |
| `generated-50005`, `shared-lru`, seeds 1 to 3 | 14.6% / 4.19, 4.24, 4.18% | 14.6% / 4.18, 4.30, 4.15% |
| `generated-50003`, `shared-lru`, mean of 4 seeds | 65.1% / 32.5% | 63.8% / 32.0% |
| `generated-50001`, `shared-lru` | 19.8% / 8.61% | 20.8% / 8.75% |
| `generated-50002`, `shared-lru` | 6.3% / 0.157% | 3.1% / 0.152% |
| `larkspur-quick`, `robinhood` with LRU (exact: 3 seeds) | 0% / 0.114% | 0% / 0.114% |
| `larkspur-quick`, `shared-lru` with LRU (exact: 3 seeds) | 28.7% / 14.0% | 27.8% / 14.0% |

Pacing closes a faster loop: a server reacts to its own fetches' latency. With it, slow pages under `tail-blame` were:

| run | steps of 2 ms | 10 ms | 50 ms |
| --- | --- | --- | --- |
| `generated-50003`, 4 servers, mean of 4 seeds | 0.83% | 0.89% | 0.66% |
| `generated-50005`, 4 servers, mean of 4 seeds (2.4% to 3.9%) | 3.38% | 2.80% | 3.24% |
| five generated scenarios of 16 servers or more, mean | 1.93% | | 1.93% |
| `larkspur-quick` under `static`, first 4 minutes | 0.192% | 0.190% | 0.195% |

So a long step flatters a fleet of four by a fifth. Small fleets gain no speed from it, and use 10 ms.

A test also compares the waits of one worker with the formula for an M/D/1 queue.

### With the pool on

A peer answers in 0.25 ms, so servers still move together a hop at a time. They gain only the loss of the second phase,
and stealing: each thread starts on its own servers, takes what others have not begun, and sleeps after 0.3 ms idle.
A hop holds about 300 µs of work, of which half is in two or three jobs of 70 µs: a page, or its replies. Those cannot
be split, and 21.6 million hops of 70 µs are 25 minutes on any number of threads. I concluded that 15 minutes needed faster memory. That was
wrong: it needed [fuller hops](#fourth-design-a-steps-pages-start-together).

| tried or weighed | result |
| --- | --- |
| Idle threads preload their servers' next pages, as in the second design | Built and dropped: 2.5 to 3.1 s for 5 simulated seconds, against 1.9 to 2.8 s without. |
| Steps of 250 ms, pool off | A quarter faster. Too near the deadline to trust. |
| Biased locks, JDK 25 with compact headers, deeper inlining | Within the noise. A young generation of 64 MB was 40% slower. |
| Store copies in a batch at the end of a step, or show homes each ask a step early | Not built. It would no longer be the pool that ships. |

## Fourth design: a step's pages start together

Pooled `larkspur` still took some 47 minutes on 8 threads. I suspected the simulator's own parts: the event queue, cancelled timers,
message objects. They were under a tenth of a profile, and so was the collector. The rest was flat: loads all through the engine and store.
A pointer chase took 17 ns over 1 MB and 176 ns over 2 MB. An ask has one or two keys, and finds its server's tables gone from L2.
So the cost was the order of the work, and the limit on threads was that a hop holds one page.

| option | verdict |
| --- | --- |
| Exact, with no barriers: each server waits only for those that can reach it | Not built. A page asks 17 of 40 servers, so by my estimate about three pages could overlap, and no load is saved. |
| Three passes over a step, each at true times: pages, asks, replies | Not built. The engine's clock would run backwards, and its watch on silent peers would bypass healthy ones. |
| Deliver late replies, or backends' answers, on a 1 ms grid | Not built. It would move or quantise a p50 of 4 ms. |
| Start all the pages of a step at its first hop | Chosen (commit f15e7ca). |

Gathering changes the load and not the system: every message still takes 0.25 ms, and clocks only go forward. A step of 50 ms becomes three
full hops (250 pages, their asks, their replies) and a thin tail of backends' answers, which still moves a hop at a time.
Bursts would swamp the backends' queues, so each task carries how early it is, and hands that on to the tasks that it makes. A fetch
joins its queue at its true place in the step.

The steps were timed one after another on `larkspur-quick`, with 4 threads, in seconds for 10 simulated ones, about a minute in.

| version | time | of which the tail |
| --- | --- | --- |
| before | 4.4 to 5.1 | |
| pages gathered each 10 ms | 3.8 to 5.2 | 1.5 to 2.1 |
| each 50 ms | 3.4 to 3.7 | 1.4 to 1.5 |
| engines' ticks and reports gathered too, since each held up a whole hop | 3.0 to 3.6 | 0.9 to 1.1 |
| threads get only the servers with work, pages are drawn while servers run, and an instant's asks and replies are warmed together | 2.5 to 2.9 | 0.7 |

Warming the asks took a third off their hop. Warming for replies gained nothing that I could tell from noise, and was dropped. So were a
`Warmer` that loads no more lines than its longest entry needs (1.5%), biased locks, and deeper prefetch of allocations.

| `larkspur`, by `--warmup 0s --duration T` | before (947764d) | after |
| --- | --- | --- |
| 4 threads, side by side, from 60 s to 120 s | 26 s | 22 s |
| 4 threads, side by side, from 200 s to 500 s | 139 s | 91 s |
| 8 threads, one after the other, from 100 s to 300 s | 91 s | 40 s |
| pool off, 4 threads, side by side, the first 200 s | 41 s | 40 s, with the same output |

The machine is shared, and the same jars ran up to twice as fast at one time as at another, in every phase alike. So only pairs can be compared.
At its best the first 3,000 s took 362 s and about 8 GB on 8 threads (with that `Warmer`), which makes about 13 minutes for the whole run. Threads then
waited for a quarter of the time, against an eighth on 4. What is left is mostly the store: its writes are a third of the work, and warming a seventh.

### What gathering changes

Each cell has steps of 10 ms and then of 50 ms, with the same pages. `--step 10ms` gave the third design's scores byte for byte.

| run | slow pages | p99 ms | misses | peer bytes |
| --- | --- | --- | --- | --- |
| `larkspur-quick` | 7 / 14 of 2.4 million | 13.3 / 13.3 | 3.53% / 3.53% | 565 / 567 |
| `crowded` | 0.0145% / 0.0148% | 58.7 / 58.8 | 14.6% / 14.6% | 1,380 / 1,300 |
| `crowded`, `static` | 9.42% / 9.29% | 500 / 500 | 15.6% / 15.6% | 1,030 / 1,030 |
| `crowded --servers 16 --duration 80s`, `static`, seeds 1 to 3 | 0.24, 0.24, 0.32% / 0.19, 0.22, 0.58% | 119 to 126 / 114 to 137 | 25.7% / 25.7% | 1,010 / 1,010 |
| the same, `tail-blame` at 947764d | 9.9, 13.0, 9.5% / 8.9, 12.1, 9.1% | 500 / 500 | 25.0% / 24.9% | 1,330 / 1,280 |
| `lost-servers` | 0.584% / 0.582% | 23.7 / 23.7 | 5.75% / 5.78% | 418 / 418 |

Three differences look real.

- Where copies are scarce, peer bytes fall by 4% to 6%. Probably two pages that want one hot key now share an ask.
- An overload is flattered a little: slow pages were 4% to 11% fewer on each seed, and failed pages in `crowded` under `static` went from 4.5% to 4.0%.
  I did not separate gathering from the longer step, which does the same to small fleets with the pool off.
- `lost-servers` failed no page, against 0.0035%. A kill falls at the end of a step, when nearly all its pages are done, so it tests less.
  Pooled runs that kill or pause servers therefore keep short steps.

## Threads did change the result

A pooled run of `larkspur` on 8 threads matched one on 3 for 1,300 simulated seconds, and then drifted in the last digit. An engine
batches its sampled hits by thread id. Their order matters only when the sample is thinned in the middle of a batch, and the
test's scenario had too few keys for that. With 500,000 keys and 10,000 lookups a second a server, it shows in ten seconds.

Pinning each server to a thread would give up stealing, and passing the stripe in would touch the hottest path of the product.
So the simulator's threads all give the same id. Results on one thread are as they were.

## Seeding Caffeine

Caffeine admits one losing candidate in 128 by `ThreadLocalRandom`, which has no public seed and adds the thread's id at
each draw. Seeding before each call therefore fixes only the first draw. But Caffeine hashes keys just before
it draws, so the key's `hashCode` sets the thread's seed. It is a trick, and a test holds it in place.

**Its first form (`8128b0b`) weakened the rival.** It took the seed from the entry being hashed, which we believed was the candidate. It is the
victim. So a victim's luck never changed, and 127 in 128 could not be displaced that way at all. The test checked only that runs repeat. We saw it
a release later, when Caffeine on `larkspur` went from 6.8% slow pages to 10.4%, the same as LRU, while no other baseline had moved. The published
figures were from before the change, but 0.2.0's `simulate` has it. The seed now counts the store's calls and hashes.

| `long-spells --servers 4 --pool off --policy caffeine` | miss ratio | slow pages |
| --- | --- | --- |
| unseeded | 20.13% | 0.063% |
| seeded from the entry | 20.78% | 0.078% |
| seeded by counting | 20.12% | 0.064% |

Two small synthetic traces did not show the difference, so the test checks the odds themselves.

## Checking every read

The promise checker costs a concurrent map lookup for each read. Instead, a value's version is the backend's count of
writes when it was read, and a direct-mapped table holds the last write to any key in each slot. If the version is not
behind its slot, the value is current. Only the rest go to the checker, which stays the one judge of staleness. Tests
break the store in three ways and assert that each is caught.

## Smaller choices

- A backend's queue is a heap of the times at which workers fall free. Service is first come, first served, so a
  fetch's fate is known when it leaves, and it needs one event rather than three.
- Zipf draws use an alias table over bands of ranks, with rejection inside a band. It is exact, a few KB for any key
  count, and 0.2% of the profile.
- A longer controller cycle was first made by holding back the controller's ticks. Its election takes a gap of over
  1.5 s for a pause and starts listening again, so the controller now takes the number of rounds to a decision.
- The first scenario generator made only 2 hard scenarios in 12: small backends were rounded up to two workers, and so
  never overloaded. It now picks offenders among backends with real load, which gives 8 in 12. It was calibrated on the
  baselines alone.
