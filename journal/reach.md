# How far should a miss travel?

## The problem

On `peak.yaml`, `ads`, `profile` and `loyalty` make a quarter of the local misses, and five sixths of the fetches. Their homes have the value for four asks in ten. The other six pay for an ask,
an empty reply and a forwarded value, and are fetched anyway. In three zones they cross to another cell first. Nearly every page has such a key, so those hops also set the median.

Skipping them by a switch, with 40 servers ([the method](hubs.md#hub-or-mesh-with-forty-servers)):

| | µs a lookup | p50 ms | misses |
| --- | --- | --- | --- |
| One cell | 17.9, then 16.0 | 10.4, then 9.2 | 4.3%, then 6.7% |
| Three zones | 29.6, then 22.0 | 13.4, then 9.8 | 4.0%, then 6.7% |

So it saves a tenth in one cell and a quarter in three zones, for 60% more fetches. That is a good trade only if the backends have room.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where a reach travels | In the directive, where it lapses in 3 s. | In the policy. A server with no controller would skip hops into a backend that had slowed, and the saved policy would need a new format. |
| Which misses skip | Keys, by hash. One in sixteen never does. | Misses at random. The whole pool would go cold, and its hit ratio would then say that the hop is worthless. |
| What a skipped key is | At home on every server, as an unpooled backend's keys are. | A copy. Copies are priced by the hop that they save, and this one saves a fetch. |
| What a hop is worth | The asks that hit **or joined a fetch**, counted at the home. | Hits alone. The asks for a hot key with no feed arrive together, and would all look like misses. |

A Bloom filter of each home's keys would skip only the hops that are sure to miss, and add no fetches. It was not built: every server would have to hear of every insertion in its cell, and a new hot key would be fetched by all of them.

## When it is allowed

A backend's headroom cannot be seen until it queues, and a pool that has been skipped for minutes does not refill at once. So "going back at once" restores coalescing at once, but hits only as the homes fill.
The rules in `ReachPlanner` are therefore wary. The price is that **a fleet in which some backend slows every minute, as Larkspur's does, never skips a hop**.

The thresholds were set while looking at `peak`, the lean scenarios and `black-friday`, so those are no independent test:

- The lean fleets miss locally 500 to 1,600 times a second on each server, and `peak` 3,800. The limit is 2,000.
- A flash sale passes that limit, but its surge restarts the calm minute. A sale that stayed level and calm for longer would skip hops.
- At first, another backend's slowdown only stopped keys from leaving. `black-friday` then gave up its hops in the calm warm-up, and kept them off through slowdowns and a repricing. Keys now go back over 30 s.

The middle reach, the cell, has been chosen only in unit tests. On `peak` in three zones, the hop between cells saves 22 to 34% of asks for the same three backends, and 60% or more for the others.

Simulated with seed 1. No run had a window over the goal:

| | misses, without and with | slow pages, without and with |
| --- | --- | --- |
| A sale in three zones; 200 servers in four cells; `first-offenders`; `quick-offender` | the same | the same |
| `black-friday` in three zones | 7.00%, 7.14% | 0.0062%, 0.0062% |
| `zone-loss` | 5.63%, 7.25% | 0.0011%, 0.0012% |

A sale, a repricing and a fleet with few feeds, each in one cell, skipped no hop.

## Only in a shortage

The first rule took a busy fleet for one that is short of processor time. So fleets with idle cores paid in fetches: misses rose from 5.0 to 7.0% on `peak`, and from 5.7 to 7.2% on `rolling` and `zone-loss`.
A poor hop is now skipped only while hops are slow. A hop that saves under 5% of its asks needs no shortage.

The hop's time was chosen as the signal because servers already report it, and it rises whichever server, hub or link is short. A server's processor load would have needed a new report format, and says little on a shared machine.
In virtual time code takes no time, so a simulation shows nothing of a shortage.

## Small copies

A full store is offered one new copy in eight. On `peak`, that left `pricing` hitting 78% locally with 0.4% of the cache. Simulated, at 100 to 125 s:

| | local misses a second, on each server |
| --- | --- |
| As it was | 3,770 to 3,840 |
| Hops priced at 4 ms or more | 3,760 to 3,780 |
| And every copy offered | 3,260 |
| Every copy up to 512 B offered, and hops priced at 100 ms | 3,310 to 3,460 |

I had expected the price of a hop to matter, and it hardly does: most local misses are of keys that the server has not seen yet, or has passed over.

Offering every small copy (`5f6613ff`) raised the lean fleets' fetches, and more so when other cells' small values were kept too, although that cut asks between zones by 27%:

| misses | before | small copies | and other cells' |
| --- | --- | --- | --- |
| 200 servers in four cells | 1.08% | 1.11% | 1.11% |
| A sale in three zones | 6.19% | 6.23% | 6.34% |
| A repricing in three zones | 8.33% | 8.37% | 8.48% |

So small copies are all offered only while the fleet is skipping some hop. Their gain was not timed by itself on real processes.

Pushing popular values to every server would remove the rest of those first sightings. On paper it takes 12 pushes a page to save 4 hops, which through a hub is no gain. It would also matter only while caches are young. Not built.

## A shortage on real processes

[Black Friday](black-friday.md) is never calm for a minute, so its sale kept every hop. In a sale of twelve servers with 0.3 of the keys, the pool saved a fetch for 6% of the local misses of `ads`, 13% of `profile`'s and 28% of `loyalty`'s.
Every other backend had 66% or more. With that fleet on 8 cores, a switch skipped those three backends' hops, in three turns:

| | p50 ms | p99 ms | misses |
| --- | --- | --- | --- |
| Every hop | 22, 24, 30 | 60, 62, 74 | 7.9, 7.5, 7.3% |
| Three backends skip theirs | 16, 20, 16 | 44, 51, 40 | 8.3, 8.1, 8.1% |

So in a shortage, a hop that saves under 15% is now skipped whatever the other backends do. That adds under a fifth to its backend's fetches.

**The first version did not last on real processes.** A shortage delays the reading of every answer, so `ads` seemed to go from 5 ms to 10. The planner took that for strain, and kept its hop for an hour.
A backend's delay is now excused if it is under 1.5 times the other backends' median delay, and under 1.5 times a hop. Six servers then skipped the hop of `ads` within 12 s of a surge, and went on skipping it.

In those six, a hop took 3 to 5 ms with cores to spare, and 10 to 42 ms without. The whole Black Friday had 7.6% misses with this rule, against 6.0% in an earlier run that skipped nothing.
`peak` on 32 quiet cores had 4.9%, so the rule left it alone.

## Small copies, whenever a server is busy

Small copies were all offered only while the fleet skipped some hop, which is rare. But they cost fetches only in fleets that are short of memory and not of processor time, and those ask peers for 500 to 1,600 keys a second.
So each server now decides from its own rate of asks, and the directive's part in that is gone.

In one cell of forty that made `peak.yaml` 1.22 times as dear as with 0.8.0. The copies filled the memory, and packing then took about three cores for half a minute, in five runs of eight.
So the rule now holds only among cells. Two runs then took 16.6 and 18.7 µs a lookup, with no packing, beside 25.9 and 16.3 before. That is few runs, and [later ones](speed-of-0.9.0.md) have the final figure.
