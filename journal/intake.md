# How can a server take only the asks that it keeps up with?

## The problem

A page makes 18 asks, so it meets any one of forty servers about a third of the time. In one run of `worst-friday.yaml`, hosts withheld 3 to 5 of the 8 cores from nine machines throughout.
Even the sound machines then had a p50 of 45 ms and a p99 of 170. The starved servers were still asked for 3,000 to 9,000 keys a second, and several were shedding their own pages.

[Rests](slow-server.md) were meant for this, and fell short in three ways:

- A rest needed three silences, each longer than the patience. A server that answers in 10 to 40 ms is seldom silent, and it raises the patience by which it is judged.
- Each asker decided alone. So a key had several fetchers, and every asker had to be hurt again after every rest.
- At most one server in six could rest.

A new JVM has the same need: it should take its peers' asks gradually. Rests could not give that, since they begin only after pages have waited.

## The options

| question | chosen | not chosen |
| --- | --- | --- |
| Who judges | The server, by its own loop. All askers then agree, and a new process can speak before anybody is hurt. | Each asker, by round trips. That also sees a slow network path, but it is what rests did. That was [added later](bugs/stalling-path-is-used-between-stalls.md), for a path that keeps stalling. |
| What it says | A part of its keys, by a hash that all servers share. | In or out. A server that is merely overloaded would swing between the two. Lower weights in the ranking would move entries at every step. |
| Who stands in | The best server of another zone, which has the spare. | The next in rank, which a third of the time is in the same zone, and lacks it. |
| When all are slow | A key moves only to a server that takes it. Equal parts leave out the same keys, so nothing moves. | A cap on how many may cut, which needs every server to count the fleet. |
| How askers hear | A status in answer to an ask, whenever the part has changed. One key in 64 is always asked. | Telling every peer, which grows with the fleet. |
| What is measured | The mean wait of an ask that came at a random moment: the sum of the squares of a timer's delays, over twice the time. | The timer's mean delay. That counts a long stall once, and counts ticks as trouble. |

## The threshold

These are the servers of one fleet of forty, over the same 10 s, with ticks of 1 ms and no intake. The round trips are of asks. The two halves of the table were each sorted, and were not matched by server.

| servers | a timer's mean delay, ms | an ask's mean wait, ms | round trips to as many: p50, p95 ms |
| --- | --- | --- | --- |
| 31 | 0.7 to 1.1 | 0.03 to 0.14 | 4 to 6, 6 to 20 |
| 3 | 1.3 to 1.9 | 0.3 | 6 to 9, 11 to 20 |
| 3 | 2.9 to 3.4 | 0.7 to 1.1 | 11 to 14, 25 to 38 |
| 3 | 4.5 to 10 | 2.2 to 7.3 | 17 to 36, 54 to 93 |

My first guess was 2 ms, which catches only the last row. It is now 1 ms. A loop that is steadily 6 ms late also reaches that, which is where the gate begins to hold pages back.

## On forty machines

The fleet served a steady 20,000 pages a second of `worst-friday.yaml`, with no events. It [switched design](hops-and-ticks.patch) every 10 s by the wall clock. Each cell has two windows. Rests had been taken out, so the rows with no intake are worse off than 0.9.0. The threshold was 2 ms.

| | first pass: p50, ms | slow pages, % | second pass: p50 | slow pages |
| --- | --- | --- | --- | --- |
| No intake, ticks of 3 ms | 45, 50 | 9.3, 8.1 | 24, 27 | 0, 0.37 |
| **Intake** | 32, 30 | 2.1, 1.1 | 24, 24 | 0, 0 |
| No intake, ticks of 1 ms, straight routes | 25, 24 | 2.4, 1.6 | 24, 22 | 2.0, 0.65 |
| **Intake** | 20, 22 | 0.39, 1.5 | 18, 17 | 0.04, 0.06 |

The first pair of rows ran back to back, and the second pair 50 s apart. The hosts changed from minute to minute, so the figures are rough. A server or two of the forty were deeply cut at a time. In the first pair, fetches did not rise.
Stricter rules, which cut five servers, showed no further gain that could be told from the noise.

## In the seeded simulation

Three cells of eight served 1,000 pages a second. A page had twelve keys that the pool holds and one new key. A message took 1 to 2 ms, and a fetch 4 to 7. Servers stalled for 3% of the time, and starved ones for half of it.
Each cell gives p90 and p99 in ms, of the pages of three servers that never stalled. The patch of [hedged asks](hedged-asks.md) has the program.

| starved servers; the mean stall | no intake | a threshold of 2 ms | 1 ms, with hedged asks | fetches added, at most |
| --- | --- | --- | --- | --- |
| None; 30 ms | 14.5, 59 | 14.7, 60 | 13.0, 56 | 0.6% |
| 1; 20 ms | 19.8, 54 | 13.5, 48 | 12.8, 42 | 0.5% |
| 6; 20 ms | 41, 87 | 14.1, 48 | 12.8, 44 | 1.1% |
| 6; 6 ms | 22, 39 | 21, 36 | 12.6, 25 | 0.5% |
| 21, for 30% of the time; 20 ms | 79, 128 | 79, 133 | 76, 125 | 1.4% |

Every key that the pool holds had a spare or a copy there. Without spares, stand-ins fetched a cut server's keys again, and [flooded a lean backend](bugs/stand-ins-flooded-a-backend.md). They now ask the late home first. The figures on this page are from before that.

## Against rests, on real processes

Six servers in three zones served 500 pages a second on four cores. One was stopped for half the time, in stalls of 12 ms on average. Release 0.9.0 and the new build ran alternately, three times each. The new build had other changes too.

| | p50, ms | p99, ms | misses, % |
| --- | --- | --- | --- |
| 0.9.0 | 10.0, 10.2, 10.0 | 57, 58, 59 | 11.9, 11.9, 11.8 |
| The intake | 9.0, 9.8, 9.4 | 48, 55, 51 | 11.9, 11.8, 11.8 |

A sixth of those pages are the stopped server's own, which probably sets the p99. No scored page was slow. Two runs of 0.9.0 and one of the new build had 7 to 10 late pages. In the two that I checked, those came in the first seconds of the warm-up, before any stall.

## When every server is short of cores

Nine real servers in three zones shared four cores with their load and backends. The intake was switched off and on every 10 s, from 1,400 to 7,000 pages a second. Neither the misses nor the slow pages followed the switch.
At 5,000 a second, misses were 3.2 to 3.6% with it and 3.2 to 3.8% without.

## What is left

- **A starved server's own pages.** In a whole run of `worst-friday.yaml` with the intake, three to five starved servers had 57 to 81% of the pages over 134 ms as the sale began and while the zone was away. Some of them had already given up nine tenths of their asks.
  Such a page changes threads several times on its own machine, and each waking there can take 10 ms. Only a balancer can move it, and the lab's balancer does not poll `/ready`.
- **A stall on a sound server.** It still holds up its asks for the patience, or for four times that if it had begun to fetch.
- **A slow path to a prompt server.** An asker passes over it only while its round trips outlast the patience. A path that stalls again and again [is now avoided](bugs/stalling-path-is-used-between-stalls.md).

`LimpingServerTest` holds the rest. Three of its tests fail with no intake.
