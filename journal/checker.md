# The checker, and what testing the promises found

## The problem

"No violation" is worth only as much as the checker's power to see one. It must judge 600,000 reads a second beside the load
that makes them, use nothing that a server says about its own freshness, and not cry wolf on a machine that it has itself
overloaded.

## Design

**Reads are judged as they arrive, and never stored.** The usual way (Jepsen's) records everything and judges afterwards: at
40 bytes a read, that is 1.4 GB a minute at the peak. But only a write acknowledged 2 s earlier can make a read stale, so all
the evidence is in by the time the read is. The history holds writes alone, as a list for each written key, and a read of
the current version costs one map lookup and no lock. The price is that a run cannot be judged again by a new rule.

**One clock.** The driver sends the writes as well as the reads, so sending, arrival and acknowledgement are compared on its
own clock with no slack. Every error of timing is on the server's side of the truth: an acknowledgement is noted late, and a
read's sending early.

**Duplicate fetches go by the sender's clock.** The first version (c1279ef) compared arrival
times at the backend. A cut link that heals delivers a fetch and its lawful retry together, so that needed a slack, a log of
which faults hold up whose fetches, and an excuse for killed servers. Each fetch now carries its process's identity, its time
of sending and its lifetime, and all three went.

**Shares and policies are sampled, not audited.** A log line for each applied policy would miss nothing, but would be the
server's own word at the moment of its choosing. `INFO` ten times a second sees nearly every policy, since they come at most
once a second, and sees bytes held in the middle of a move. An overshoot shorter than 100 ms could slip through; the store's
model test covers that by checking after every operation.

**Faults are dealt from a deck.** With about 55 kinds and 80 faults a run, independent draws would leave out a quarter of the
kinds. Links are cut in user space, which needs no privileges. A proxy cannot lose single packets, so it offers what an
application sees of that: delay, silence, a reset, or a connection that never recovers.

## Deadlines were the hard part

No run of the real code has shown a wrong or stale value, a breach of capacity or order, or a duplicate fetch. Lateness was
another matter, because a dozen JVMs and their judge share one machine. Both allowances below were later removed, and
[deadlines](deadlines.md) has the rest of the story.

### The client was late

The first seeds on 8-core machines gave 444 to 9,598 `past_deadline` a run, and nothing else. The first guess was cold JVMs.
Lag probes on every loop said otherwise: the load's one thread was up to 2.6 s behind, while the servers answered `INFO`
within 70 ms. A slow server makes the load open a connection for each page, which makes it slow to read, which needs more
connections. Replies that had come in time sat unread.

A wider slack would have hidden real lateness too. Instead a page is late only if the client polled its socket after the
deadline and found nothing (`Pulse`). That is at most 4 ms more lenient while the client keeps up. Freshness is still timed
from the reading, the load got more threads, and a run reports how many pages it read too late to judge.

### The collector was late

Next, 4 runs in 12 had 10 to 140 late pages. The guess was a starved processor. The kernel's scheduling counts for each
thread showed that on the slowest machine, but elsewhere the time went to the collector. The lab started servers with the
serial one, and behind a hung backend a young collection copied 20 MB of waiting pages. Two seeds on four machines gave:

| servers' collector | longest pause, by machine | late pages |
| --- | --- | --- |
| Serial, with a larger heap | 160, 68, 79, 85 ms | 118, 1, 0, 0 |
| G1 with a 5 ms goal, as shipped | 87, 30, 35, 40 ms | 0, 0, 0, 0 |

So chaos uses the collector that ships. The engine also changed: it lets go of expired waiters while their fetch hangs, and
fails a miss a tenth of its deadline early, since the old 20 ms was shorter than a pause.

### When is a hit over?

The first full campaign (52394da: 40 runs, 181 million reads, 3,158 faults) had 80 late pages in 7 runs. In 5 of those runs
the late server had just been hit. Its excuse ended when it answered `INFO`, which could be 8 ms after a cut healed, before
the 1,400 pages that the cut had held even arrived.

The first mend (495d667) excused every page sent while that backlog lasted. Review called it looser than it need be: a
lookup that lost its timer just then would pass. Now such a page's deadline counts from the end of the backlog. That is still
looser than the first rule, so the pages that it spares are reported, and both verdicts can be read from one run.

### Late pages that were left

A second campaign (495d667) was stopped after 22 runs, to test newer code. By then the machines were about half as fast, and
a dead server's pages went to the others. It had 732 late pages in 5 runs, 705 of them in one, and 187 more by the first
rule. A false start just before it failed 1 run of 4, whose log was not kept. All five were pooled runs, and the four that
were examined were late during a write storm, with the driver itself behind. Whether the cause is the machine or the work
that a storm makes for a pooled server was not separated.

Taking the event loop's lag out of deadlines did not end it: the 20 pooled seeds at 79e472f had 559 late pages in 7 runs,
each first late around a storm. Many took 1.0 to 1.3 s, which fits a cause found meanwhile (0e494e0): the server accepted one
connection for each turn of its loop, so a page could wait unread where no deadline was counting. With that
mended (1b1b1f1), four of those seeds ran once more. Seed 2 went from 499 late pages to 36, seed 17 from 15 to 21, and seed 12
from 4 to none; seed 1 had none, on a faster machine. In both late runs the driver also read over 2,400 pages too late to judge.

With 40 servers at 250,000 lookups a second on 32 cores, one unpooled run had 315 late pages and nothing else in 15 million
reads. A pooled run and one at 600,000 ran the driver out of its 20,000 files, since a proxy tripled the socket of each page
in flight. Client links are now impaired inside the load, and those runs have not been repeated.

## Do the tests have teeth?

Eighteen bugs were planted in the engine, one at a time. The figures are failing seeds of the cell simulation, out of 15,
and failing written cases.

| planted bug | simulation | cases |
| --- | --- | --- |
| A lease of 2.05 s | 15 | 1 |
| No allowance for a slow clock | 0 | 0 |
| The lease need not outlast the deadline | 15 | 1 |
| A fetch's evidence dates from its end | 3 | 8 |
| A fetch's feed position is taken at its end | 5 | 16 |
| A feed's evidence dates from its answer | 10 | 0 |
| A relay's age is ignored | 14 | 2 |
| A change that overlapped a fetch is ignored | 15 | 18 |
| A peer's position from another epoch is believed | 0 | 0 |
| A feed reset keeps entries | 15 | 1 |
| A peer's age is ignored | 15 | 3 |
| A peer's evidence dates from its answer | 1 | 0 |
| A changed entry is passed to a peer as current | 15 | 2 |
| A late caller takes an old fetch | 0 | 7 |
| A fetch whose connection broke is retried at once | 15 | 0 |
| A fetch's lifetime is halved | 15 | 3 |
| Any policy is applied | 15 | 0 |
| No cap on fetches | 11 | 3 |

Two got past both, and each method missed bugs that the other caught. Five cases were then added, and all eighteen are caught.
The simulation owes much of its power to one rule: it judges a timely reply as if it had spent the rest of its deadline on
the way, since a real one might.

Ten bugs were also planted in real servers, each for one run of `bench --chaos --seed 1`. All were caught.

| planted bug | violations |
| --- | --- |
| The wall clock is used for leases | 216,582 `stale` |
| A change that overlapped a fetch is ignored | 115,607 `stale` |
| A peer's age is ignored | 51,614 `stale` |
| A relay's age is ignored | 46,023 `stale` |
| A feed reset keeps entries | 18,609 `stale` |
| A fetch's evidence dates from its end | 560 `stale` |
| A feed's evidence dates from its answer | 47 `stale` |
| The lease need not outlast the deadline | 4 `stale` |
| A fetch whose connection broke is retried at once | 13 `duplicate_fetch` |
| Policies are not saved | 1 `policy_order` |

The last is weak: a restarted server usually hears from a controller before it is first asked.

### Do they reach pacing and prefetching?

Both came after the checker, and neither shows in a reply. So a throwaway build of 0e24ca8 counted them.

| run | refetches and prefetches | prefetches alone | batches held back by a budget |
| --- | --- | --- | --- |
| The cell simulation, 15 seeds | 9,069 | 1,168 | 1,559 |
| `chaos.yaml`, seed 31, pooling off, on | 131,450, 41,356 | 4,996, 1,439 | 0, 2,022 |
| A draft of `chaos-overload.yaml`, seeds 32 and 33, both ways | 29,044 to 103,880 | 2 to 963 | 27,312 to 37,635 |

A budget needs a backend that answers late, and most of chaos's faults leave one silent. So the second scenario was kept. Four
more planted bugs were all caught:

| planted bug | simulation | cases |
| --- | --- | --- |
| A refetch ignores what is in flight | 13 | 3 |
| A batch that is held back is sent too | 14 | 6 |
| A batch that is held back stays counted as in flight | 12 | 4 |
| A budget never lapses | 0 | 1 |

Since c699a20 nothing is held back from a backend that answers promptly. The simulation's 15 seeds now hold back 160 batches.

## What was found, and how

| bug | found by |
| --- | --- |
| The store could return another key's bytes: a reader matched a slot, then read it again after a writer had moved the key and reused the slot. | Reading the code. The window is a few nanoseconds. The concurrency test had passed, and one aimed at it then failed in 0.1 s. |
| A peer's slow clock could undo a drop: the lease allows for drift, but a drop did not. | The simulation, in 2 seeds of 1,000, once it checked drops. |
| Collector pauses outlasted the margin before a deadline. | Chaos. |
| A restart brought back the saved policy's fetch budgets for 5 s; a key over the size limit was prefetched if a feed named it. | Reading the code, then a test for each. Both cost only errors or fetches, so no checker objects. |
| Expired waiters leaked on a hung backend; a hot key starved in the fetch queue; a source that fails at once overflowed the stack; a home cut off from its backend failed its askers; a slow peer flapped. | Reading the code, then a test for each. |

The simulation ran 1,000 seeds on the engine that had those last five bugs, and passed. None breaks a promise within half a
minute: they cost memory, hits or errors, and errors are always lawful. Checkers of safety say nothing about that, which is
why the simulation ends by requiring a cell as good as new, and chaos ends with calm windows.

## The campaigns before the last

| `scripts/chaos`, seeds 1 to 20 | checked reads | faults | `past_deadline` | with `pages_behind_backlog` added | `pages_read_late` | the other five kinds |
| --- | --- | --- | --- | --- | --- | --- |
| Pooling off and on, at 52394da | 181 million | 3,158 | not yet counted apart | 80 pages, in 7 runs of 40 | not yet counted | 0 |
| Pooling on, at 79e472f | 95 million | 1,592 | 559 pages, in 7 runs of 20 | 652 pages, in 10 runs | 11,193 | 0 |
| Pooling off and on, at e0f34d4 | 186 million | 3,158 | 2,019 pages, in 6 runs of 40 | 2,020 pages | 10,390 | 0 |
| Pooling off and on, at 9356342 | 188 million | 3,158 | 0; the longest page took 540 ms | nothing is forgiven | | 0 |
| Seeds 21 to 29, off and on, at 883c062 | 85 million | 1,403 | 0; 537 ms | | | 0 |
| The first 25 runs at efbf641, stopped for newer code | 118 million | 1,967 | 0; 571 ms | | | 0 |

Between the second and the third came two mends: accepting many connections in one turn of an event loop, and applying changes
outside the lock that arriving values need. Pooled runs with late pages fell from 7 in 20 to 3 in 20, but the worst run got worse, and
three unpooled runs had 3 to 8. On machines whose speed varies twofold, that showed little. [Deadlines](deadlines.md) has what ended them.

At 495d667, five runs of `larkspur-quick` on 8 servers had 57 to 295 late pages each. Those that were listed came in the first
window, when cold JVMs met the full load. After a restart of the whole fleet, p99 was 913 ms in the first window back.

## The campaigns of 0.3.0

The runs on 4 cores went two to a machine of 8, and those on 2 went four. At 6ca19aa, `scripts/chaos 21 26` also had no violation, in 57 million reads under 931 faults.

| pooling off and on | `scripts/chaos 1 20` | `chaos-overload.yaml`, seeds 1 to 5 | `taskset -c 0-3 scripts/chaos 1 4` | the same on 2 cores |
| --- | --- | --- | --- | --- |
| commit | 8f282f8 | e1e7acc | e1e7acc | e1e7acc |
| runs, and cores for each | 40, 8 | 10, 8 | 8, 4 | 8, 2 |
| checked reads | 186 million | 38 million | 38 million | 33 million |
| faults | 3,158 | 750 | 598 | 598 |
| `past_deadline` | 0 | 0 | 7 pages, in 1 run | 2,951 pages, in all 8 |
| the other five violations | 0 | 0 | 0 | 0 |
| the longest page, with a deadline of 500 ms | 598 ms | 476 ms | 616 ms | 3,159 ms |
| the longest that a replaced value was still served | 1,965 ms | 1,965 ms | 1,968 ms | 1,962 ms |

## 0.3.0 against 0.4.0 on 4 cores

Four pooled runs on one busy machine had 0, 10, 1 and 0 late pages on the new code, and four of 0.3.0, run at another time, had none. So the two took turns on
eight machines of 4 AMD EPYC cores, two for each seed and in opposite orders. Each run was that of `scripts/chaos` with pooling on.

| seed | late pages at a5be596 (0.3.0) | at a501ba0, on the same machine |
| --- | --- | --- |
| 1 | 3, 13 | 0, 8 |
| 1 | 30, 10 | 31, 28 |
| 2 | 426, 322 | 322, 133 |
| 2 | 19, 29 | 37, 89 |
| 3 and 4 | none in 8 runs | none in 8 runs |
| all | 852, in 8 runs of 16 | 648, in 7 runs of 16 |

The machine and the seed decide far more than the commit. The driver fell behind in 13 runs of each, and there was no other violation in 146 million reads.

## The campaigns of 0.4.0

Runs are at f72281b. Each had a virtual machine of AMD EPYC cores to itself, on a shared host, for all its JVMs and the driver.
The speed of such machines varies up to twofold.

| pooling off and on | `scripts/chaos 1 20` | `chaos-overload.yaml`, seeds 1 to 5 | `scripts/chaos 1 4` | the same under `taskset -c 0-1` |
| --- | --- | --- | --- | --- |
| runs, and cores for each | 40, 8 | 10, 8 | 8, 4 | 8, 2 |
| checked reads | 187 million | 38 million | 37 million | 32 million |
| faults | 3,158 | 750 | 598 | 598 |
| `past_deadline` | 0 | 0 | **61 pages, in 2 runs** | **3,890 pages, in all 8** |
| the other five violations | 0 | 0 | 0 | 0 |
| the longest page, with a deadline of 500 ms | 545 ms | 498 ms | 945 ms | 2,786 ms |
| the longest that a replaced value was still served | 1,960 ms | 1,953 ms | 1,976 ms | 1,977 ms |

The target of 20 seeds, 100 million reads and 500 faults with no violation is met. The driver fell behind in one of its runs.

**The deadline is missed on a machine that runs out of processor time.** The runs on 4 cores kept 2.9 to 3.6 of them busy on average, and those
on 2 filled both throughout. The driver fell behind in all 16. On 4 cores the count depends on the machine and the seed:
[single runs](#030-against-040-on-4-cores) have had from none to 426 late pages.

At e1e7acc, before release 0.3.0, `CellSimulationTest` passed 1,000 seeds: `mvn test -pl core -Dtest=CellSimulationTest -Dseed.count=1000`.

The next runs are `./tailblame bench scenarios/larkspur-quick.yaml --servers 8 --warmup 45s --duration 30s` on 8 cores, with its events
replaced by the one shown. The ranges are over seeds 1 to 3, and no run had a violation.

| event | result | p50, ms | p99, ms |
| --- | --- | --- | --- |
| None | No page failed. | 9.7 to 10.2 | 26.4 to 27.5 |
| `{at: 0s, for: 1h, controller_down: true}` | No page failed. | 9.7 to 10.1 | 26.3 to 27.3 |
| `{at: 40s, for: 1h, backends: [size-guide], down: true}` | The 40% of pages that use it failed, all within 490 ms. The figures are for the rest. In the slowest run the host took 9% of the processor time. | 9.5 to 15.0 | 26.6 to 44.4 |
| `{at: 45s, for: 5s, restart_servers: 8}` | The whole fleet starts cold. From 50 to 55 s, 5 to 9% of pages were slow or failed. The figures are for the 5 s after that. | 15.8 to 16.8 | 38.1 to 39.7 |

`scripts/takeover 10` times a standby controller. It led 0.32 to 0.57 s after the leader got `SIGKILL`, and 2.0 to 2.6 s after
`SIGSTOP`. The target of 5 s is met.
