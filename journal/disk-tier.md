# A second tier that is provably fresh

[The log](disk-log.md) stores values, removals and notes in one order, and knows nothing of freshness. This entry is about what the engine does with it.

## The problem

[Shared memory](crash-recovery.md) outlives a crash, but not a reboot. In `power-cuts`, 0.8.0 had 42% of its windows over the goal, and 15.6% slow pages. In `large-catalogue`, whose values are five times the fleet's memory, it had 12.5% and 0.84%.

A disk adds three hazards that memory does not have. It loses its last writes. It may be any age, with no clock to say so. And it may hang, so that what was meant to be written never is.

## On the route

Each server that takes a search asks its disk's index first, through `Search.stopsAtDisk`. The value passes `Freshness.admit`, as a peer's does. With no disk that is one call of an empty method.

## Freshness with no times

| option | why not, or why |
| --- | --- |
| Give each record the stamp that memory has | Stamps are on a clock that starts again at a reboot. Memory rewrites them all at a start, which a log cannot. Not built. |
| Give each record a feed position, and check it against old changes | Nothing remembers a day of changes. Not built. |
| **Make being on disk the proof** | Chosen. |

Only a value that the feed renews for good is written. A change or drop removes it before the position is published, and a new run of the feed removes them all. So a value on disk has the feed's own evidence.
The log keeps those calls in order with the `Proof`, which is the record that shared memory uses. Whatever prefix a power cut leaves is therefore true of itself, and a replay from its position does the rest.

After a crash both tiers are there, and the disk's proof is up to 2 s older. The feed is replayed from the earlier one. If memory knows of a reset that the disk does not, the disk is emptied.

**Groups.** A record's stamp only counts writes. A changed group notes the count, and a sweep of the keys later removes its values, so that the note can be cut. Memory's table would have ended every old entry after 393,000 groups.
A test changes 500,000 other groups, reboots, and needs no fetch.

**A race.** A peer's old drop can be heard between a read's end and its admission. Its time is then too early to bar the value. So a server with a disk also bars the key from when it heard the drop.

## Drops

A feed can be replayed, but a drop exists only where it was written down.

| option | |
| --- | --- |
| Sync on the dropping server alone | One hung disk would fail every drop there. An old copy of that disk would lose the drop. |
| Sync on every server | Every drop would wait for the slowest disk in the fleet. |
| Mark the disk as unsure before the first drop | A fleet that drops all the time would never recover. |
| **Sync here and on one peer, and take either after 100 ms** | Chosen. |

One disk is enough only if no server trusts its own until every peer is back with what it had. The roll call checked only that each peer was back. Now each server has a *lineage*, a random name that lasts for as long as its drops do.
A peer with another name may have lost a drop, so the entries are given up. That also closed a hole in shared memory, where a peer that had lost its memory counted as heard.

If no disk takes a drop, the next start is the same as one with no drop. No design can then keep the promise, so the drop is refused. I first waited 2 s for each refusal, which made 108 of 108 pages late on a connection that also dropped keys.
It now waits 0.5 s once, and then refuses at once. The worst page then took 0.46 s.

I thought of a drop's record as lost only with its disk. [Six other ways](bugs/disk-outlives-a-drop.md) turned up.

Syncs cost wear: 98 single drops a second wrote 804 KB a second, and left a budget of 36 KB nothing for values. Spacing syncs to fit such a budget would make each drop wait for a third of a second, so I left it.

## What is written

A value's worth is its backend's cost of a miss, times its expected uses, over its size. It is ranked among the bytes offered lately, and is written if its rank is within the part of the budget that is in hand. A slow walk of memory writes what was passed over.

That was not enough. In `large-catalogue`, `ads` never repeats a key, and spent whatever budget was spare. That turned the log every two minutes, and the log carries on at most half of a region. So each lap lost good values.

| `large-catalogue`, seed 1 | slow pages | misses |
| --- | --- | --- |
| By rank in the budget alone | 0.019% | 7.34% |
| A crowded log also refuses values far worse than those at its tail, and costs are smoothed over two minutes | 0.007% | 6.86% |

A value that has not been read is carried on only if it beats the new ones. At first that was false when there were none, so a log that turned just after a reboot lost its oldest region whole.

I did not run the table's two changes apart. A trace showed the laps, and also costs that moved a hundredfold within a minute.

## Results in simulation

These run the real log on a drive that tears its writes, with the index taken out of `cache`. No run broke a promise.

| scenario | seeds 1, 2 and 3: windows over | slow pages | target |
| --- | --- | --- | --- |
| `power-cuts`, 192 MB | 1, 1, 1 of 36 | 0.46, 0.41, 0.42% | 1 window; 1% |
| `large-catalogue`, 128 MB | 0, 0, 0 | 0.007, 0.006, 0.006% | 0; 0.01% |
| The same with an eighth of the memory | 0, 0, 0 | **0.014, 0.013**, 0.009% | 0; 0.01% |

The window in `power-cuts` has the reboot of every server in it. Its lost zone costs nothing.

The last row misses on two seeds. A trace shows what is left: where the tail is all good values, half of each region is still lost. Letting the log carry more might mend that, and was not tried.

`worst-friday` has had one run each with seeds 1 and 2, on the code with every fix. Each had 1 window of 60 over the goal, and 0.102% slow pages, so it misses both its targets: 0.3% and 0.1%.
That window has the crash of half the processes in it, and 5.8% slow pages. The lost relays, the cut between zones and the lost zone each left under 0.1% slow pages in every window.

Neither scenario of the table has been scored on real processes. Their runs came before the last fixes to drops and sweeps.

### Larkspur after a day

A throwaway rig ran real engines, pools and logs on one key in 1,024, at 32 times real speed. Each server stood for several of the 40, with 4 GB of memory and 128 GB of disk. Keys read more than every 2 s were worked out, and not drawn.
The costs of misses were fixed, with no controller, and a tenth of the memory was set aside for those hot keys. These runs came before the rule for a crowded log.

| servers | misses in the last two hours | the disk's fill | drive-writes a day |
| --- | --- | --- | --- |
| 1 | 0.38% | 48% | 0.12 |
| 10, in one cell | 0.38% | 50% | 0.22 |
| 9, in three zones | 0.56% | 87% | 1.6 |

The target was 0.6%. Three zones meet it only narrowly, and were at 0.69% after 18 hours, as the first lap went by. Spares and other zones' copies fill the disk there.

## How it was tested

- `PowerCutTest` has a case for each hazard above.
- `PowerCutSimulationTest` cuts power at random, and just as drops are confirmed, under writes that only a drop tells of. `CellSimulationTest` adds hung, full, damaged and old disks to its other faults.
- `KilledServersTest` sends SIGKILL to real servers with disks, and takes their shared memory away two times in three. A run of 300 kills had 181 starts from a disk alone, 19,556 disk hits and 140,143 confirmed drops, with no wrong value among 1.1 million.
  That run came before the six fixes above. A kill loses no write that was made, so only the simulations tear writes.

## Feeds

A relay that stays up has hours of changes. If all relays stop, a PostgreSQL change table's triggers gave up after a minute. They now wait 15 minutes while the table is small.
A MySQL change table's first seal after the outage deletes the batches that a disk still needs. Mending that takes a new layout, which release 0.8.0 could not read.
