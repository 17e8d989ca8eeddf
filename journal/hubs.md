# Hops that share messages

## The problem

On `peak.yaml` a lookup cost about 37 µs of processor time, and a local hit about 2. A page of 50 lookups misses locally on a dozen keys, nearly each
with a different home, so it made some 29 messages. [The busy cell](busy-cell.md) concluded that a hop cannot be made cheap, and gave hops up instead.
That is true of one hop: a request and reply between sleeping processes costs 47 µs even in C. But nothing says that a hop needs a message of its own.

[Ticks](ticks.md) takes this further, and corrects the roofline below.

## The roofline

A page must be read (one wake-up, one read), have 50 keys found and 75 KB copied, and be written. Its 2.2 fetches each cost a write and a wake-up. With
everything else shared, one ask, one answer and one delivery a page remain. A prototype with just that and the real store took 8.5 µs a lookup, with no
Redis parsing, freshness, coalescing or attribution, which were guessed at 3 µs. So the floor for this design was taken as 11.5 µs.

## What was built

Both designs are in the tree, since a server with little traffic, or no working hub, goes direct.

- **Mesh.** Messages are flat frames, gathered for each link until the event loop's turn ends.
- **Hub.** The same, but a busy server sends everything to one member, which writes to each server once every 2.5 ms.

`peak.yaml`, 40 processes on 32 cores of an AMD EPYC virtual machine, 150 s of warm-up and 30 s measured, one run each, at `a58aad3`:

| | µs a lookup | of which compiling | p50, p99 ms |
| --- | --- | --- | --- |
| mesh | 30.3 | 1.2 | 5.8, 14.5 |
| hub, woken by each message | 18.4 | 1.5 | 11.0, 22.5 |
| hub that sleeps between ticks | 17.2 | 0.8 | 10.5, 19.2 |

Two runs of the first hub, at about `9e3d2ba`, took 17.0 and 19.1 (the second under a profiler), so runs differ by more than sleeping gains. It was kept because the waking hub
used 0.97 of a core, and so had no room to grow.

On forty 2-core machines, with four losing power and then a split, one run each at `9e3d2ba`:

| | windows over, of 15 | slow pages | calm p50, p99 ms | idle cores, of 2 | packets a second |
| --- | --- | --- | --- | --- | --- |
| hub | 7 | 1.7% | 38, 110 | 0.80 | 5,500 |
| mesh | 11 | 3.4% | 31, 105 | 0.56 | 8,000 |

The hub wins on both, and pays 4.6 ms at p50 on one machine. We had expected 2.5: a page waits for the slowest of its misses, and each that is fetched meets two ticks.

With true-size values the hub lost. Sixteen servers took 0.94 of 0.4.0's time, for 3.4 ms more at p50. Hub and mesh side by side, once, on an overfilled machine, took 62.8 and 62.2 µs, with a p50 of 22 and 15 ms.
Most answers are too large for the hub, so it saves no writes. A server whose answers average over 8 KB now goes direct. Its time goes to copying 1 MB replies, and to 35,000 page faults a second that were not traced.

## Against 0.4.0

The 37 µs above had no optimising compiler. With it, on one quiet machine, alternately at `feba3a6`, 0.4.0 took 28.0, 27.6 and 27.9 µs, the first version 26.9, 30.3 and 27.4, and this 18.7, 16.7 and 17.3.
That is 0.62, where the aim was a third, and half as much again as the floor. The mesh's 30.3 says that the new engine gains nothing by itself: what it saves, spares spend. All the gain is the hub's.

Nor did the highest rate rise. Ten servers on 4 cores, stepped every 10 s, held the goal to 5,300 pages a second, against 6,200 and 7,000 for 0.4.0. They spiked at 6,170 in both runs, and one then recovered to 9,300.
Embedded servers held 2,300, with 13.8% misses and 4,259 late pages, against 4,700 for Caffeine with memcached and 650 for Hazelcast. Four of these eight runs were cut off before their checker's verdict. The embedded
figure was not traced, and is the worst gap left.

## Why it ends above the floor

A profile of six plain servers at `9e3d2ba`, in percent of their time:

| kernel: send 10, sleep and wake 10, the reply 6, read 3 | storing arrivals | store reads | buffers allocated off the loop | moving spares | compiler | the rest, none over 1 |
| --- | --- | --- | --- | --- | --- | --- |
| 31 | 14 | 10 | 4.5 | 4 | 4 | 32 |

The pool's timers were moved to the links' loop, since Netty gives other threads unpooled buffers, and a full store is now offered one new copy in four. In
virtual time that sampling took the miss ratio from 4.75% to 4.69%, so it costs nothing. Together they should have saved a tenth, and no gain could be told from the noise.
What is left is code and data that are cold each time a server wakes, about four times a page.

## Choices within the hub

- **Any member is a hub.** A separate role would be one more thing to run, and an election one more thing to go wrong. Members forward for whoever sends to them, and askers choose.
- **Sharded by asker.** A reply returns the way its request came, so a server need judge only its own hub. Sharding by receiver saves a wake-up, but then silence could be any hub's fault.
- **A silent hub must not look like 39 silent peers**, or every key would be fetched. So before the pool blames a peer it asks the transport, which gives the hub up if it
  has heard nothing from it, and the ask is repeated to the same home. Keeping frames in the transport to resend them would have needed buffers and a timer.
- **Judging by the best of four probes** hid a hub whose link was full: two carried 35 to 47 MB/s with a p99 of over 50 ms. It is now the mean of eight, less the worst.
- **A wrong guess:** on that evidence `372ffc8` used no hub where a round trip takes over 1 ms. The comparison above came minutes later, and `b6c1a65` took it back.

## What left the miss path

The asker's flight table went. Promise 5 is about fetches, and two pages that want one key simply ask twice, and meet at the home. That parted the engine into `fetch`, which knows
nothing of peers, and `peer`. The rule that gave up hops in a busy cell went too, as a hop through a hub is cheaper than the fetch that replaced it. That was by argument, with no run of it alone.

The aim was no lock, timer or object for each key. A page takes the pool's lock once and has one timer, and a miss ends with one compare-and-set. It still has a few small objects, and storing
its value takes the backend's lock. A peer's value is copied twice on its home, and on the asker once to the heap and from there to the store and the reply. All copying together was 5% of the profile, so a zero-copy
path, which needs counted references to network buffers inside the engine, was not built. An executor that runs the miss path on one thread was weighed too: an app's
threads would each pay a wake-up to reach it, which costs more than all the locks.

## Other page shapes

Sixteen servers, one pair of runs each, while everything still went through the hub. `wide-pages.yaml` took 10.6 µs a lookup against 0.4.0's 12.3, with p50 up 4.1 ms. `narrow-pages.yaml` took 32 against 66, with p50 up 3.3 ms,
but 0.4.0's run was disturbed. Neither has been run since.

## Hub or mesh, with forty servers

With twelve servers, a mesh that [skipped poor hops](reach.md) had cost about what the hub did. That would have let the hub be deleted.

`scripts/trial`, at `910a439b`, switches one running fleet between designs every 6 s, and reads the servers' time without their compilers. This is `peak.yaml` on a 32-core EPYC that ran nothing else.
Each design had two turns, and each cell is µs a lookup and p50 in ms from the second. In one cell the first turns were up to 40% dearer, while the caches were younger and the host took time from the machine. They put hub and mesh in the same order.

| | one cell | and skipping hops | three zones | and skipping hops |
| --- | --- | --- | --- | --- |
| Mesh | 31.4, 6.0 | 26.8, 5.6 | 37.5, 9.3 | 31.6, 5.9 |
| Mesh, with ticks of 1 ms | 28.7, 8.4 | 19.7, 6.8 | 34.8, 13.3 | 26.5, 7.6 |
| A hub that does not tick | 22.2, 10.0 | 19.6, 7.7 | 35.6, 9.5 | 30.0, 6.2 |
| Hub at 1.5 ms | 21.4, 9.3 | 19.2, 9.0 | 33.0, 10.0 | 25.8, 6.9 |
| Hub at 3 ms | 18.9, 10.3 | 17.1, 8.7 | 29.5, 12.6 | 21.7, 9.8 |
| And ticks while cores are scarce, as in 0.6.0 | 17.9, 10.4 | 16.0, 9.2 | 29.6, 13.4 | 22.0, 9.8 |
| **Hub at 1.5 ms, with ticks of 1 ms** | 17.7, 10.3 | 16.7, 9.0 | 28.2, 14.5 | 18.1, 9.9 |

**The hub stays.** The best mesh comes within a fifth of it only in one calm cell. A fleet in trouble keeps its hops, and there the mesh takes 1.6 times as long in one cell and 1.2 times in three zones. Two to four milliseconds
of p50 matter less to a goal of 150 ms than those cores do. Nothing of the mesh can be deleted, since quiet servers and large values use it.

Fleet homes are dear: three zones take 1.6 times the time of one cell. An ask that leaves its cell makes up to five direct messages, and no hub shares them. Relaying from hub to hub is the next thing to try.
Sending fetched values through the hub saved 6 to 9% in three zones for 0.5 to 0.8 ms, and nothing in one cell. It was not kept.

## Against 0.6.0

With reaches and the new ticks, alternately with 0.6.0's jars. No page was slow.

| | µs a lookup: 0.6.0 | now | p50 ms: 0.6.0 | now | misses: 0.6.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| `peak.yaml`, 32 quiet cores, one pair | 22.9 | 17.3 | 12.6 | 8.6 | 5.0% | 7.0% |
| Cut to 12 servers, with JSON values, on 6 cores of a busy machine | 16.1, 16.0 | 18.7, 17.0 | 11.4, 10.6 | 10.1, 9.1 | 4.5% | 4.9% |

The first row flatters us: the host took time from 0.6.0's run, which has taken 17 to 19 µs on other days. **The second row is a loss** of 6 to 16%. Its misses show that few hops were being skipped.
I did not trace why, or how much of the loss is the hub's shorter tick and how much is other changes. Forty sidecars with JSON values were not run against 0.6.0.

## Why 0.7 of the time and a p50 of 6.5 ms cannot both be had

Differences between those rows put a waking at about 43 µs on that virtual machine, and a TCP message that wakes nobody at about 25. With free messages, the simulator's p50 is 5.0 ms. An estimate for a page in one cell, skipping hops:

| | µs |
| --- | --- |
| The page, peers' values, storing, spares and upkeep: mostly waits for memory | 375 |
| The reply, and messages to backends and the hub | 130 |
| 3.3 ticks | 140 |
| A share of the hub | 80 |
| All: 14.7 µs a lookup | 725 |

The aim was 13.3. Ticks of 1 ms alone put p50 at 6.8 ms, with no hub, and every design under 6.5 ms took 26 µs or more. Profiles of twelve servers agree that no one thing is left: no method of ours has over 3%.
The same code takes 5.7 µs a lookup at 1,100 pages a second on each server, with a quarter of the keys, since its turns are then long and warm. What would move the floor is a cheaper message, such as datagrams sent
many to a call. Those would need their own encryption and flow control.

## Forty servers with JSON values

`peak.yaml` on 32 quiet cores, with 110 s of warm-up and 20 s measured, in turn with 0.6.0's jars. Both had today's lab and JVM options. No page was slow.

| | µs a lookup: 0.6.0 | now | p50 ms: 0.6.0 | now | misses: 0.6.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| `e0f1e902`, skipping hops, three pairs | 20.3, 17.6, 18.0 | 14.6, 15.8, 17.9 | 10.8, 10.0, 11.8 | 11.8, 7.9, 13.1 | 4.9% | 7.0% |
| `c9a90d6c`, which skips them [only in a shortage](reach.md#only-in-a-shortage), one pair | 19.5 | 18.0 | 10.1 | 10.2 | 4.9% | 4.9% |

The second row shows no gain. The load and backends, which were the same code, also took 14% less in our run. So the aim of 0.7 is missed, and without skipped hops we are level with 0.6.0.
The hub's loop takes 0.85 of a core there, which is where it lengthens its tick. In a trial on that fleet, one link for each pair, and fetched values through the hub, gained nothing clear.

In a fleet of several cells, [a small cell has no hub](black-friday.md#hubs-links-and-ticks-at-the-sales-rate), and relaying from hub to hub was not built.

## For 0.7.0

`peak.yaml --warmup 100s --duration 15s` ran on 32 quiet cores at `bc72c478`, in turn with 0.6.0's jars. This time 0.6.0 had its own compiler and collector options. Each row is one pair, and no page was slow.

| values | µs a lookup: 0.6.0 | now | p50 ms: 0.6.0 | now | p99 ms: 0.6.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| JSON | 19.4 | 17.4 | 12.3 | 10.0 | 28 | 21 |
| Random | 19.3 | 16.9 | 12.3 | 10.1 | 28 | 22 |

Again the load and backends took less in our runs, by 8 and 12%, so part of that gain may be the machine's.

A profile of eight such servers is still flat. Sockets, Netty and wakings take 39% of the time, a page's own lookups and reply 20%, asking and serving peers 16%, storing 11%, and fetching 8%. Nothing in it suggested a small change worth over 1%.

Since [the second run of 200 servers](own-cores.md#the-storm-and-two-hundred-servers-again), no cell of such a fleet has a hub, whatever its size. That was not timed with many servers on one machine, where hubs save most.

## When the shared link is cut in silence

Two peers bypassed each other until that link timed out, though their other link was sound. Now a request that goes unanswered moves the next ones to the other link, until anything comes on the shared one.
`SharedLinkTest.bothPeersTurnToTheOtherLinkBeforeTheCutOneTimesOut` holds that. A peer that had only stalled answers on the shared link, so a false alarm costs a ping on the other.
