# How should values be compressed?

Real values are JSON. Twice the memory had cut slow pages tenfold where memory was scarce, and at true size each machine took in 119 MB/s from its peers and backends.
The aims were 2.3 times the entries in a gigabyte, and a third of the peer bytes for at most 1.1 times the processor time.

This is the first design. Later work changed [which values are packed](when-to-pack.md), and gave short values [dictionaries](dictionaries.md).

## Codecs by themselves

Each cell is the ratio, then µs to pack and to unpack one value of `content: json`. It is the best of four passes over 6 MB of values or 4,000 of them, on one EPYC core with Java 17.

| | 220 B | 1 KB | 3 KB | 20 KB | 1 MB |
| --- | --- | --- | --- | --- | --- |
| A copy | 0.04 | 0.06 | 0.2 | 0.9 | 40 |
| LZ4 | 0.99; 0.4, 0.1 | 1.22; 1.9, 0.3 | 1.67; 5.3, 1.0 | 2.18; 38, 6.1 | 2.41; 1,840, 280 |
| LZ4 in pure Java | 0.99; 3.4, 0.2 | 1.22; 14, 1.4 | 1.67; 23, 4.4 | 2.18; 103, 32 | 2.47; 5,380, 1,630 |
| LZ4 HC, level 3 | 1.00; 1.5, 0.1 | 1.23; 7.0, 0.3 | 1.72; 22, 0.9 | 2.37; 201, 5.6 | 3.22; 9,680, 230 |
| zstd, level -1 | 0.98; 0.9, 0.2 | 1.22; 3.8, 0.5 | 1.72; 9.8, 3.2 | 2.29; 49, 14 | 2.71; 1,800, 430 |
| **zstd, level 1** | 1.23; 3.8, 2.0 | 1.68; 7.6, 2.3 | 2.39; 14, 6.1 | 3.14; 54, 21 | 3.73; 2,060, 570 |
| zstd, level 3 | 1.21; 5.3, 2.0 | 1.67; 9.7, 2.4 | 2.39; 18, 6.3 | 3.16; 82, 22 | 4.08; 3,420, 560 |
| zstd, level 1, 64 KB dictionary | 4.14; 1.3, 0.4 | 3.24; 4.6, 1.6 | 3.58; 11, 4.8 | 3.63; 69, 24 | 3.76; 2,120, 560 |

## In a fleet

Commit `b6a5f1c7` has each design behind a system property. The workload is `true-size.yaml` with `content: json`, 8 servers of 1 GB, a quarter of the keys, and 20 s scored after 60 s.
Four fleets ran side by side on 8 cores each, which nearly filled the machine, three times. No value was wrong or stale.

| | µs a lookup | peer bytes a lookup | p99, ms |
| --- | --- | --- | --- |
| 0.6.0 | 56, 68, 58 | 3,090, 3,230, 3,180 | 40, 122, 21 |
| This release, packing nothing | 60, 62, 59 | 2,930, 2,930, 3,210 | 34, 35, 37 |
| LZ4, hot entries plain | 54, 65, 59 | 958, 954, 900 | 23, 38, 25 |
| LZ4, nothing unpacked in the store | 59, 68, 62 | 938, 949, 937 | 30, 80, 30 |
| **zstd, hot entries plain** | 69, 74, 69 | 546, 578, 589 | 28, 61, 39 |
| zstd, nothing unpacked in the store | 80, 81, 76 | 633, 626, 603 | 70, 152, 56 |
| Dictionaries, hot entries plain | 80, 81, 74 | 555, 497, 479 | 145, 236, 63 |
| Dictionaries, nothing unpacked in the store | 88, 98, 87 | 560, 540, 606 | 169, 500, 500 |

LZ4 is nearly free, but cannot reach 2.3 times at 20 KB even with every entry packed. Space is what this cache trades for latency, so we took zstd, and its cost in processor time.

The dictionaries went between servers through files, so their rows leave out what a protocol would cost. They were trained on the fetching thread, for some tens of ms each, and all six runs had late pages.
At true size they save a tenth more bytes for more time. That does not earn a protocol, retraining, and a place in kept caches. **Under 3 KB they are the only way to 2.3 times**, so a fleet of small values misses that aim.
The next thing to try is a dictionary that never leaves its server, with small values sent plain.

## Which entries stay plain

| option | verdict |
| --- | --- |
| A second cache of unpacked values | It takes memory from backends that do not compress. Not built. |
| Plain if the store's learned rate of use is over a threshold | By arithmetic, evenly read keys that would all fit packed settle at 5% misses. Not built. |
| **A hit unpacks its entry now and then, and a hand packs entries again** | It needs no state for a key. The hand moves 8 bytes for each plain byte stored, so plain home entries take at most an eighth of the arena. |

The hand passes over copies, which are the hot keys already. These runs simulate `true-size.yaml`, and count the bytes for each lookup, of about 20,000 read:

| hits to unpack a copy | peer bytes | packed | unpacked |
| --- | --- | --- | --- |
| No packing | 4,940 | 0 | 0 |
| 1 | 1,940 | 1,769 | 4,593 |
| **4** | 1,640 | 1,114 | 5,159 |
| 16 | 1,660 | 1,243 | 6,154 |
| Never, nor a home entry | 1,700 | 1,320 | 14,981 |

## When to pack

The first version packed everything once the arena was seven eighths full. I took a full store to mean that memory is scarce, and that was wrong. On `peak.yaml` the store is full of values that nobody reads again.
zstd took 17% of the servers' time there, and in simulation it cut misses only from 6.77% to 6.72%.

So a value under 8 KB is now packed only after evicted keys have been seen to come back. On `peak.yaml` that took the bytes packed for each lookup from 93 to 2, and those unpacked from 331 to 83.
It costs two things: peer bytes there are 0.84 of plain ones instead of 0.37, and some small values are evicted before packing starts.

Asking the store first whether it would decline a value saved 1% of the packing on `peak.yaml`, and 2% and 13% on two scarce fleets. It was removed in `0431d1bf`.

The lab's random letters were meant not to compress, but they carry 4.7 bits a byte. `content: random` now uses 94 characters, of which zstd saves under a fifth.

## The library

zstd-jni wraps the reference decoder, which checks its bounds, and has frequent releases. The pure-Java decoders of both lz4-java and aircompressor have lately had advisories for leaking a reused buffer (CVE-2025-66566, GHSA-vx9q-rhv9-3jvg).
So there is no Java fallback. A server with no native library says so in its asks, and is sent plain values by the code that serves 0.6.0.

zstd's own checksum can be switched off by one damaged bit, so the header has a CRC-32C of the plain bytes. That adds 2% to unpacking.

On real processes, a cell of this release, of 0.6.0, and of this release with no native library pooled with each other, and answered 12,000 reads exactly.

## Against 0.6.0

Commit `565f7ec1` ran beside 0.6.0, three times, on halves or quarters of one quiet machine of 32 cores that they nearly filled. It has other changes too. Each cell is 0.6.0, then this release. No value was wrong or stale.

| workload | | run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| `true-size.yaml`, JSON, 1,900 MB caches | µs a lookup | 71, 77 | 58, 66 | 61, 71 |
| | peer bytes a lookup | 8,060, 1,910 | 6,070, 1,640 | 5,080, 2,100 |
| | p50, ms | 15, 17 | 8.3, 11 | 8.6, 12 |
| | late pages, with the warm-up | 124, 15 | 25, 5 | 0, 8 |
| | thousands of entries in one server | 125, 199 | 133, 197 | 131, 196 |
| `peak.yaml` on 8 servers of 128 MB, JSON | µs a lookup | 25.5, 31.3 | 21.1, 26.0 | 21.8, 26.0 |
| | misses | 12.3%, 11.2% | 12.2%, 11.2% | 12.3%, 11.1% |
| The same, random | µs a lookup | 25.2, 25.5 | 21.4, 22.8 | 22.0, 20.4 |

Peer bytes are 0.24, 0.27 and 0.41 of 0.6.0's. **Processor time misses its aim**, at 1.09, 1.14 and 1.16 times. The shrunken `peak.yaml` is short of space, so it packs, and pays a fifth more.
The whole `peak.yaml` was run only in simulation.

**That fleet holds 1.5 times the entries, not 2.3.** Probably that is because much of each store is copies, which stay plain. With no copies, one embedded server of 64 to 256 MB, whose Zipf keys take four times its capacity, held these after about 12 s:

| values | 1 KB | 3 KB | 20 KB | 20 KB, read evenly |
| --- | --- | --- | --- | --- |
| entries, against 0.6.0 | 1.46 | 2.26 | 2.28, and 2.63 in a longer run | 3.15 |

Its misses fell by up to half. But its loader cost nothing, so a lookup took three to five times the processor time, on a busy machine. With 20 KB of random characters it took 5.4 µs against 5.2.
`micro embedded` was too noisy to tell the releases apart, and `versus` was not run.

Twenty scenarios from `generate --pooled --from 7101`, with `content: json`, were simulated once each. Slow pages were 0.10 of 0.6.0's as a geometric mean, with 0.001% added to both.
Misses were 0.49 and peer bytes 0.30. One scenario was worse, at 0.015% slow pages against 0.010%. Two of the twenty had been used to judge a rule, and the first version, which had seen none, gave 0.11.

### The roofline

At true size a lookup packs 1.1 KB and unpacks 5.2 KB, nearly all of it values that were fetched or came from a peer. At the first table's speeds that is 8 µs, or 14% of 0.6.0's time, before what fewer bytes save.
The measured extra was 6 to 10 µs. So little is left outside zstd itself, and only a cheaper codec for values in transit would meet the aim.

## A cell's copies

A simulated sale in three zones fetched 6.16 to 6.19 keys for each 100 lookups on three seeds, where the aim was 6.15. These were tried on seed 1, with random content; see [fleet homes](fleet-homes.md).

| | fetches | bytes across zones |
| --- | --- | --- |
| A cell's copy is worth an eighth of the last copy | 6.19 | 132 |
| **A sixteenth** | 6.08 | 145 |
| An eighth, for the home's own pages too | 6.10 | 146 |
| No spares, which a lost server needs | 5.55 | 121 |

A sixteenth gave 6.08 and 6.09 on the other seeds, and took a repricing from 8.34 to 8.24. It was not run on real processes.
