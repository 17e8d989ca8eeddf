# Should every miss stop at its cell's home?

[Hops and ticks](hops-and-ticks.md) widened this to backends whose misses are often fetched.

## The problem

In three zones a page took 26.6 messages, and its median was set by keys that are fetched. Most of those are of backends whose keys few pages share. Such a key went to its cell's home, then to its fleet home, and came back the same way.
[Skipping both hops](reach.md) saves a quarter of the processor time, but adds 60% to the fetches, so it is kept for a shortage.

The cell's home saves only bytes between zones. Skipping that hop alone adds no fetch.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| Who decides | Each server, from the asks that it gets as a cell's home. Nothing can be overloaded by a wrong choice. | The controller, as for a reach. It would need a new directive, and a fleet with no controller would gain nothing. |
| What it judges by | The one key in sixteen that always stops. | All asks. Copies of skipped keys would never be made, and the stop would look ever worse. |
| In trouble | A second try, and any miss while a server is silent, takes the whole route. | |

## What it gains

`peak.yaml --zones 3`, simulated from 70 to 80 s, with seed 1:

| the stop is skipped if it serves under | p50, ms | bytes a lookup between peers | of those, between zones | fetches for 100 lookups |
| --- | --- | --- | --- | --- |
| Never | 7.40 | 512 | 115 | 6.74 |
| **0.3** | 7.17 | 460 | 118 | 6.72 |
| 0.5 | 7.11 | 454 | 117 | 6.71 |

The lower limit was kept, since a cell's copies also carry it through a split.

| seed 1: slow pages, and bytes a lookup between zones | before | after |
| --- | --- | --- |
| `lean-zone-loss` | 0; 304 | 0; 318 |
| `lean-cut` | 0; 353 | 0; 376 |
| `lean-split` | 5.05%; 404 | 4.86%; 433 |
| `lean-crash` | 17.3%; 358 | 17.6%; 372 |

So it costs up to 7% more bytes between zones. [The lean path](lean-path.md) has the times on real processes.
