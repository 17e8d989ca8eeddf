# What the sidecar adds to a page with misses

In a busy fleet a server sees 300 pages a second, so every page finds the processor's caches cold. A profile put about a quarter of
the time in parsing, building replies and Netty, and a third in the kernel. This is what could be taken from that, which was less than I hoped.

All figures are from a 32-core virtual machine with a load average of 70 to 200 from other work. Runs one after another are then
worthless, so every variant ran **at the same time** as its control, in one of two ways:

- *Alone*: one server with one client, 300 pages of 50 keys a second, and a backend in the same process that answers in 8 ms. The
  figure is microseconds of event-loop time a page. Two alike were mostly within 5%, and at times 15% apart.
- *In a fleet*: `peak.yaml` cut to 10 or 12 servers at 300 pages a second each, two servers to a variant. The figure is the share of a
  core that a server took, without its compiler. Two servers in each run took a quarter more than their twins or neighbours. I took them for the hubs, and left them out.

## Not copying a reply that waits

Hits are written into one 2 MB chunk, and a reply with misses was then copied aside so that the next could use it. Past 1 MB, Netty
also took the copy's memory from the system, and zeroed it.

| alone, µs a page | 1.5 KB, 12 misses | 20 KB, 12 misses | 1.5 KB, hits | 20 KB, hits |
| --- | --- | --- | --- | --- |
| Copy aside | 246, 253 | 877, 875 | 111, 112 | 341, 360 |
| Our own pool of 32 KB chunks, last in first out | 246, 251 | 827, 819 | 114, 115 | 379, 366 |
| 16 KB chunks from Netty's allocator | 254 | 876 | 117 | 406 |
| *Second run:* copy aside | 224, 225, 227 | 872, 801, 805 | 106, 103, 105 | 340, 337, 335 |
| Our pool, lowest free chunk first (3a0d635) | 203, 245 | 657, 777 | 110, 115 | 357, 355 |
| *Third run:* copy aside | still compiling | 858, 789 | 112, 113 | 359, 370 |
| **A large reply keeps its 2 MB chunk** (2c7e818) | still compiling | 650, 661 | 113, 121 | 388, 352 |

Small chunks were the tidier design, with no copy at all, but made hits 5% dearer in both runs. So a reply of 128 KB or more now stays where it
is, and a loop makes up to twelve chunks. That saves a fifth at true value sizes, and hits run the code that they ran before. At 1.5 KB the
copy was too cheap to see.

I had also blamed the 25 slices that a reply is sent as, and the object and lock for each miss. In the profile the whole write took 22%, of which
the system call was 19%, and no method of the pending values reached 1%. They stay.

## One loop while one is enough

Peers' links are on the first event loop. A page on another wakes that one and is woken back, and each loop has its own cold data.
One loop as the default would cap hits at a quarter of their speed. So `LoopPlacement` moves connections: to the first loop after 100 samples of 50 ms in
which all loops together took under 0.6 of a core, and back at the first sample that took more. A connection moves only between pages.

| in a fleet | share of a core, % | times a second that its loops got a core |
| --- | --- | --- |
| Four loops, always spread | 24.5, 24.5 | 4,000 |
| Gathered | 23.1, 23.4 | 3,300 |
| And the simulated backends' links on the first loop | **19.9, 19.8** | 1,400 |
| One loop | 19.9, 19.6 | 1,400 |

The middle row surprised me: the lab dealt its links out over all loops, so their answers still woke them. An HTTP source's connections
follow the loop that fetches, so it should get the third row, but no fleet was run with one. Alone, with no peers, gathering took a page of hits from 133 to 117 µs.

## What gained nothing

| in a fleet | share of a core, % | |
| --- | --- | --- |
| As it was | 18.2, 17.7 | |
| Links with no `FlushConsolidationHandler`, and reads of at least 16 KB | 17.8, 17.9 | Dropped. An earlier run had 21.8 as it was, 21.3 with both, and 20.0 with the first alone. |
| G1 with a young generation of 16 MB | 19.5, 17.9 | Dropped. |
| The serial collector | 16.8, 17.4 | Dropped. A later run had 20.9 and 19.1 against 19.9 and 19.6, and its full collections are long. |

Alone, Netty's checks turned off, a young generation of 2 MB and an unsegmented code cache were all within the noise, which was 10% in that run.
I did not try to remove the timer that measures stalls: it is 50 of a server's 1,300 wake-ups a second.

## Hits, and a flaw in counting processor time

`versus` at 2 KB, taking turns with the build from before all this. Pages a second, and p99 at equal load:

| the server's four cores | before | gathering | and spreading when a page has waited 4 ms |
| --- | --- | --- | --- |
| Free | 44,400; 4.7 ms | 49,000; 13 ms | 47,700; 5.7 ms |
| Shared with 20 busy loops | 7,700; 27 ms | 6,100; 667 ms | 5,500; 33 ms |

With its cores free, hits are no slower. But a server that is kept from its cores uses little time, so it looks quiet and gathers just when it needs
its threads. Counting a wait in the queue as load mends the tail. It does not explain the lower rate on starved cores, which two more runs
also showed (11,400 against 13,400 at 200 B, and 6,500 against 9,300), and I did not find its cause.

## An idle server

Four servers of `peak.yaml` under `up`, with 20 backends and their writes, took 1.7% of a core with relays and 1.9% with direct feeds. Nearly half was
the lab's own checker, which asks each server for `INFO` ten times a second. With that silenced, in the third minute and on a less busy machine:

| % of a core | feeds and links to controllers | reports | event loops | timers | fleet file | all |
| --- | --- | --- | --- | --- | --- | --- |
| Relays | 0.18 | 0.11 | 0.08 | 0.07 | 0.03 | 0.49 |
| Direct feeds | 0.27 | 0.11 | 0.06 | 0.08 | 0.03 | 0.58 |

One loop or four made no difference. The compiler added 0.1 to 0.9% in those first minutes. Nothing was changed for this.
