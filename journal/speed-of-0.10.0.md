# What did the fixes of 0.10.0 cost at full size?

One machine of 32 cores [cannot carry `worst-friday.yaml`](large-failures-at-scale.md#one-machine). These questions were written down before their runs.

1. Overload control, the search for cut servers and the links' flow have all changed since [the last runs on many machines](limits-on-many-machines.md#worst-friday). Did any of that break `worst-friday.yaml`, while there is still time to mend it?
2. What does the release itself score there?

## `worst-friday`

The machines and the method were [as before](limits-on-many-machines.md#the-machines). Every run is here, in the order run. None had a wrong, stale or late read, and each checked about 205 million.

| machines | build | seed | windows over, of 60 | slow pages | p50; p99, ms | fetches for 100 lookups | cores withheld in the sale: mean; worst machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First set | `8ecfa064`, before the last fixes | 1 | 0 | 0.008% | 15; 53 | 3.87 | 0.75; 3.0 |
| Second set | `1a07fbb9` | 1 | 17 | 1.07% | 23; 154 | 3.91 | 1.45; 5.4 |
| | `1a07fbb9` | 2 | 16 | 1.24% | 26; 165 | 3.95 | 1.27; 5.3 |
| | `5edec35a`, whose servers' code is that of the first row | 2 | 19 | 1.41% | 31; 166 | 4.13 | 1.50; 5.1 |

The answer to the first question is no. **The release's own runs missed the goal by far.** Their hosts withheld twice as many cores, and one machine lost 5 of its 8 all the time. The load generator shares those machines, and could not keep up in any of the three runs.

The last row was run to tell the hosts from the fixes: the code that had met the goal did no better there. A server's processor time in the sale was 1.03 cores in the second row, and 0.99 in the first. So these runs show no cost of the last fixes, but they could hide a small one. A third seed was not run, since it would have measured the same hosts.

`1a07fbb9` lacks only two later fixes, which concern a pause in quarantine and the replies of batch services.

## Release 0.9.0

`bench peak.yaml --warmup 100s --duration 15s`, with JSON values, ran in turn with 0.9.0 on an idle machine of 32 cores. No page was slow, late or wrong. The host withheld cores in 0.9.0's first round.

| | µs a lookup | p50, ms | p99, ms | misses, % | bytes a lookup between peers; zones |
| --- | --- | --- | --- | --- | --- |
| Three zones: 0.9.0 | 20.6, 22.1, 20.8 | 11.1, 11.6, 11.2 | 23.8, 24.8, 23.8 | 5.0 | 434 to 439; 133 to 135 |
| `1a07fbb9` | 23.1, 21.8, 21.2 | 11.5, 11.3, 10.9 | 24.6, 24.3, 23.5 | 5.0 | 441 to 444; 135 to 136 |
| One zone: 0.9.0 | 18.6, 15.4, 16.6 | 13.4, 10.8, 14.3 | 29.6, 23.3, 28.4 | 6.2, 5.2, 5.2 | 609, 665, 670 |
| `1a07fbb9` | 20.3, 19.0, 19.3 | 12.1, 13.4, 14.4 | 28.1, 28.6, 31.1 | 5.1, 5.2, 5.1 | 666, 658, 662 |

**The fixes cost 16% of a lookup's time in one zone,** where the ranges do not overlap, and 5% in three, where they do. Latency is level. The cost was not traced to any one fix.

## The first version

`bench scenarios/peak.yaml --warmup 100s --duration 15s` ran in turn with [the first version](first-version.md), on an idle machine of 32 cores. It has one zone and random values. The first version's time is worked out from its cores. No page was slow, late or wrong.

| | µs a lookup | p50, ms | p99, ms | misses, % | bytes a lookup between peers |
| --- | --- | --- | --- | --- | --- |
| The first version | 34.7, 35.9, 35.0 | 10.6, 11.3, 9.6 | 27, 28, 23 | 5.1, 5.2, 5.1 | 365 |
| `5f90199c`, shortly before the release | 21.1, 18.3, 18.6 | 14.9, 12.7, 12.5 | 34, 29, 25 | 6.7, 6.6, 5.1 | 641, 655, 728 |

So a lookup takes 0.53 of the time, but **the median page is a fifth slower,** and peers send nearly twice the bytes.
