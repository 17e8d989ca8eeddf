# Drops along a tree, proved by marks

**The problem.** In 0.9.0 a drop cost each server 19 segments among 12 servers, and 74 among 48. At 252 servers, 100 drops a second in the whole fleet cost each server 4,600 segments a second. Few of those were the drop's own. Any drop made every server offer its log to every peer, four times a second, and the answers were the only proof that a peer's values could be trusted.

The aim was 100 segments a second and 0.01 cores for each of 1,000 servers, at 1,000 drops a second. [The manual](../docs/internals/drop-tree.md) describes what was built. [A first design](drop-travel.md#a-thousand-servers-the-first-design) was the starting point.

## The proof

| option | verdict |
| --- | --- |
| A digest of all drops up to a time, in each reply | Rejected on paper. It needs no root, but it proves only that two logs are equal. Logs that have retired different streams never are, and a drop from 0.9.0 has no agreed time. |
| The request names the key's last drop | Rejected on paper. The asker forgets old drops' keys, so it would still need a proof for all the rest. |
| **Marks: the root's positions, with what each server holds and how far each reaches** | Kept. It proves that one log includes another, and nothing that was proved ever lapses. |

The first design feared that a stall at the heads would send the whole fleet's misses to the backends, since a proof that was 2 s old refused all of a peer's values. That rule existed because the table of recent drops is by the time of the drop, and forgets. The asker now has its own index, by position in the log. So an old proof costs only the keys that it does not cover, and there is no window to tune.

The index is a Bloom filter of positions, which is never swept. An exact table would need sweeping, and would grow in a burst.

## The tree

| option | verdict |
| --- | --- |
| Two trees at once, as first designed | Rejected on paper. It doubles the frames, and one tree already uses about all of the 0.01 cores. |
| The sender picks a delegate for each part of the fleet, and replaces one that does not answer | Rejected on paper. It needs no traffic at rest, but a cut between a head and one server takes another mechanism. |
| A grid of 10 by 10 by 10 | Rejected on paper. A server would send 27 frames a round, where the tree's mean is 2. |
| **One tree, in which each server watches the server that it follows** | Kept. It costs about nine frames a second at rest. |

Servers other than the root send when a batch comes down, and their own timer is a quarter longer than the period. That was meant to save a timer's wake-up and a bare TCP acknowledgement in each period. Its gain was not measured alone.

## A drop's age

Four hops at a guessed 250 ms each would use half of the 2 s.

| option | verdict |
| --- | --- |
| End a value as soon as its drop is heard | Rejected on paper. A hot key at a slow backend would lose its hits at each drop, which three tests forbid. |
| **Echo the receiver's clock** | Kept. It replaced hop counts, `UntimedRuns`, and overdue frames, but for those that 0.9.0 expects. |

## What it gave

On 42 machines of 8 cores, with 1,000 real servers in three zones and only the quick compiler. The figures are one server's mean on the median machine, from one run.

| | segments a second | cores |
| --- | --- | --- |
| At rest | 178 | 0.018 to 0.022 |
| With 1,000 single drops a second, over all servers | 272 | 0.031 to 0.034 |

So the drops added about 95 segments and 0.012 cores, which includes serving `TB.DROP`. None was refused, and the median took 4 ms. **That misses the 0.01 cores.** A profile of four servers had only 102 samples. About a third were in taking frames about drops, and 9 were in rewriting the kept note.

A busy note is now cut to 64 KB of drops, and left to grow to 512 KB. By count, that rewrites 0.5 drops for each new drop, where it was over 2. A second run, after that change, added 100 segments and 0.014 cores, so it showed no gain.

In the second run, one key was dropped every 2 s, and every server was then asked whether it had heard. All 1,000 had by 0.6 s in 13 of 14 rounds, and by 0.86 s in the other. As a zone was lost, 637 of the other 666 had at 1 s, and were not asked again. The next round had all 666.

In both runs, neighbours [sent their frames twice](bugs/two-lanes-double-every-drop.md). That has been mended since, and not measured at 1,000 servers. What is left is mostly the system's cost for each frame. A longer period would cut that, at the price of the 2 s.

On one machine, ten drops a second now cost each server 5 segments a drop among 12 servers, and 7 among 48.

`DropTreeTest` was also run once with 150 servers, which have the longest period. Every drop held within 1.5 s with a head or the root paused, killed or cut off, with all three heads paused, and with a zone cut off. Pages kept the pool. With two zones that could not reach each other, drops took 0.3 s. Five cases failed on limits that are set for 27 servers: three allow 150 ms for that, one counts idle frames before the turns have gone round, and one asks only once whether peers have heard, while they are counting up their runs.

Ten real servers in three zones rolled from 0.9.0 to this design and back, one at a time, with two in ten killed and the rest stopped. In between, each zone was paused for 6 s. They confirmed 8,599 drops that no feed named, and refused none. None of 22,077 pages, of ten keys each, had a value over 2 s after its drop. For 30 s of the way back [the feed was not believed](bugs/spot-check-outruns-drop.md), which would have hidden a lost drop.

## What it costs

- A drop takes up to four periods to arrive under a steady flow: 0.2 s at 40 servers, and 0.6 s from 125 up. It took one period, of 10 to 100 ms. A failed head adds up to 1 s. [Several failed heads first added 0.5 s each.](bugs/paused-heads-make-drop-late.md)
- A head sends each batch to each server of its cell. At 1,000 drops a second and 64 servers, that is about 500 frames and 2.5 MB a second, by count.
- A reply is 19 to 35 bytes longer, once the fleet has had a drop. The index takes 512 KB.
- The `drop` command and a clean stop still deal with every peer. In a large, busy fleet they wait for the tree's proof, which took 0.4 to 0.5 s among 150 simulated servers.
- A server that can reach the fleet only through peers that are not near it in the tree, and that sees enough others to follow one, waits for a turn. In a fleet of over 64, those come every 0.75 s, each for one peer.

## Wrong guesses

- The root first followed one other server, the cheapest. A zone that could not reach the root's zone then had a root of its own, which followed a server of its own cell, and so heard nothing. The first test of that passed, because the old neighbours had not yet been forgotten.
- With an exact age, a dropped value served for its whole 2 s, where the guess had taken 250 ms off. Two tests failed. A drop now counts as at least that old, which also leaves slack for the time between a write and its drop.
- Each of a server's own drops was a run of its own in a batch. A burst whose frames came in reverse then overran the 1,024 runs that could wait for their turn. Runs are now joined, and when room is short the latest are let go, since their sender still has those.
- The log passed on 8,192 streams, and 1,000 servers with 20 backends have 20,000. It would have retired a stream at most drops. The bound is now for each backend, with 32,768 in all on a heap of 1 GB.
- A note kept whole streams, newest first. With 1,000 streams it would have given most of the last second's drops as lost. It now keeps the latest drops of all streams.
