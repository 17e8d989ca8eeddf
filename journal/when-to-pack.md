# Which values are worth packing?

[The first rules](compression.md#when-to-pack) packed every long value once the arena was seven eighths full. Two measurements showed that to be wrong.

- `micro embedded --value 20KB` fills its cache to 95%, and evicts nothing. Alternately with 0.6.0, it made 1.6, 1.7 and 1.5 million hits a second against 2.8, 2.8 and 3.2. With 10% new keys it had a fifth of the rate.
- On `true-size.yaml`, servers took 9 to 16% more processor time than 0.6.0's, and sent up to 0.41 of the bytes.

In a profile of four real servers at true size, packing and unpacking were 22.3% of the time, and zstd's own code was 21.0%. So reusing buffers could gain 1% at most, and was not built.
Seven settings of zstd's match length and tables moved its times by under a tenth, or slowed it. The only lever left was to pack fewer bytes.

## Trials

These simulate `true-size.yaml` with `content: json`, and a quarter of its keys, memory and traffic, once each. Bytes are for each lookup, late in the run. The last column prices them at 2.8 and 1.05 µs a kilobyte.

| | commit | misses | entries | peer bytes | packed | unpacked | µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No packing | | 4.40% | 1 | 5,410 | 0 | 0 | 0 |
| The first rules | | 4.01% | 1.48 | 2,130 | 1,531 | 5,798 | 10.4 |
| The hand packs copies too | `f5ab95f1` | 4.01% | 1.96 | 1,240 | 4,885 | 10,472 | 24.7 |
| The same, sparing copies that are in use | `f5ab95f1` | 4.01% | 1.91 | 1,220 | 3,251 | 8,932 | 18.5 |
| Every packed copy is offered to the store, not one in eight | | 4.01% | 1.51 | 1,960 | 1,519 | 5,778 | 10.3 |
| That, and a copy is unpacked at its seventh use | `a6f93d79` | 4.01% | 1.54 | 1,680 | 2,033 | 5,825 | 11.8 |
| Or only if it is worth eight times the next victim | `a6f93d79` | 4.01% | 1.53 | 1,940 | 1,701 | 5,628 | 10.7 |
| Or at one hit in 16, not 4 | | 4.01% | 1.57 | 1,950 | 1,430 | 6,671 | 11.0 |
| **That, and the hand waits for a shortage** | | 4.10% | 1.34 | 1,190 | 999 | 4,918 | 8.0 |
| That, and a backend that seldom hits is sent plain | `ada0aa04` | 4.23% | 1.24 | 1,940 | 377 | 4,273 | 5.5 |

I had blamed plain copies for the peer bytes. A count by kind of message showed that 43% of them were spares of `ads`, a backend that seldom hits. Packing had made room that nothing needed, so the pool spent it on a second home for each key.

One hit in 8 then unpacked 6% fewer bytes than one in 16, with the same traffic, and was kept. The last row is the cheapest, but sends more than a third of the bytes.

**That scenario cannot show 2.3 times the entries.** With nearly everything packed it held 1.96 times as many, and had room left: its servers see no more keys than that in the run. Holding them saved no fetch.
With an eighth of the memory, the same workload held 2.8 times the entries, and its misses fell from 9.15% to 6.16%.

## What counts as a shortage

It had been an eighth of any one backend's fetches. A backend that is seldom fetched passes that with a few evicted keys, and then the whole server paid. It is now a sixteenth of the server's fetch time, so a slow backend counts for more.

The index remembers from 0.16 to 1.3 evicted keys for each entry, as it fills and doubles. Keys that are read evenly would go unnoticed at the low end, so the count is scaled up there.

The rule gives up some gain. A store that fills used to pack its long values before it evicted any. It now evicts first, and packs once those keys come back, so the test of the old behaviour was deleted.
Zipf 0.8 keys that took a hundred times the capacity missed 69% of the time, and were not packed.

## Loaders that cost nothing

One embedded cache of 20 KB values, with Zipf 0.9 keys that took eight times its capacity, one run each:

| | µs a lookup | misses | entries |
| --- | --- | --- | --- |
| 0.6.0 | 8.6 to 10.2 | 29.7% | 1 |
| Packed | 27 to 34 | 17.3 to 17.9% | 3.05 |
| Packed, with a hand 2.7 times as slow | 26 to 31 | 17.4 to 18.0% | 2.97 to 3.04 |

So each fetch that is saved costs about 0.2 ms of processor time. That is cheap beside a database's work, and a pure loss if the loader only copies an array. A backend whose fetches mostly take less time than packing is now left plain.
My first version timed every value of a batch. Each then included the packing of those before it, so packing justified itself. Only a batch's first value is timed.

The store declined half of those fetched values, and a tenth at 1 KB. Asking it first could save a sixth of the time there, but [saved little in fleets](compression.md#when-to-pack), and the miss curves need each key's packed size. It was not brought back.

## Against 0.6.0

Commit `b897883f` ran alternately with 0.6.0 on 32 EPYC cores, three times, with `TAILBLAME_WARM_UP=0s`. It has many other changes. No value was wrong or stale.

**The comparison leans against it.** Other benchmarks shared the machine, each on its own cores. One of those, of about three cores, failed to start beside 0.6.0 and ran only beside this commit.

| | 0.6.0 | now |
| --- | --- | --- |
| `bench true-size.yaml --warmup 100s --duration 20s`, JSON, 16 cores: peer bytes | 4,410, 4,670, 4,480 | 1,130, 1,090, 1,100 |
| µs a lookup | 41.3, 38.1, 42.0 | 46.7, 47.0, 57.4 |
| misses | 4.8% | 4.4% |
| p50, ms | 6.3, 6.1, 6.3 | 9.0, 9.1, 10.0 |
| `micro embedded --value 20KB --entries 100000 --turn 0.1`: millions of hits a second | 1.4, 1.8, 0.8 | 1.6, 2.0, 1.1 |
| with 10% new keys | 1.2, 1.4, 1.3 | 1.0, 1.4, 0.9 |
| `micro embedded --entries 3000000 --turn 0.15`: hits | 8.1, 15.2, 14.7 | 13.0, 14.3, 11.6 |
| with 10% new keys | 2.5, 7.3, 8.6 | 2.1, 4.5, 3.9 |
| `versus --data 1GB --duration 700ms`: thousands of pages a second, 200 B | 69, 84, 85 | 58, 63, 58 |
| 2 KB | 45, 42, 43 | 33, 42, 41 |
| 20 KB | 8.8, 7.8, 7.4 | 7.6, 9.9, 6.3 |

Peer bytes are a quarter. **Processor time still misses its aim**, at 1.13, 1.23 and 1.37 times; the host withheld time from the third run. The roofline is the first table's 8 µs of zstd, which is a fifth of 0.6.0's 40.
Each packed byte that reaches a page must be unpacked once, and that alone is 3.5 µs. LZ4 would unpack in a quarter of the time, but shrinks these values only 2.2 times.

**`versus` has lost a quarter at 200 B, and so have embedded misses, or more.** Nothing is packed in those rows, and the two releases' profiles have the same shape.
In two sittings on 2 busy cores, `versus` gained 17 and 20% with the JVM's default trap limits and optimiser threshold, which servers [lower](warm-up.md) to start quickly. The loss in embedded misses was not traced.

Twenty new scenarios, from `generate --pooled --from 9301 --count 20` with `content: json`, were simulated once each at `9cac2cad`. Slow pages were 0.09 of 0.6.0's as a geometric mean, with 0.001% added to both.
Misses were 0.34 and peer bytes 0.35. One was worse, with 0.021% slow pages against 0.010%.

One of the twenty, `pooled-9311`, then ran once on real processes, beside 0.6.0 on the same 4 busy cores. Misses were 18.0% against 29.7%, as simulated. Slow pages were 0.60% against 1.86%, which **is a third and not a fifth**;
the simulation had 0.0004% against 1.2%. Most came in two windows in which both fleets were short of processor time. A lookup took 1.2 times the processor time, and 84 pages were late against 16. Those listed were in the cold first second.

## What packing costs in a sale

Those two losses were traced later: see [the warm-up](warm-up.md#what-the-compiler-options-cost) and [embedded speed](embedded-speed.md#misses-that-another-thread-sent).

Black Friday with JSON values took 19.5 cores, against 16.8 with random ones. We profiled its workload on six servers in two zones, at 2,000 pages a second, on a busy machine. So few servers miss 11% of lookups, which overstates the packing.

| | part of the servers' time |
| --- | --- |
| Packing values as they are fetched | 12% |
| Unpacking for peers, since a dictionary never leaves its server | 8% |
| Other unpacking, mostly for pages | 6% |
| Training, and the hand | 2% |

Nine tenths of that is inside zstd. We did not make packing stop in a shortage of processor time. That would save under half of the cost, and packing saves a third of the fetches just when backends are busiest.
