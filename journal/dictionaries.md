# How can short values be packed?

[Packed by itself](compression.md), a JSON value of 1 KB shrinks 1.7 times, and one of 220 B not at all. So a fleet of short values missed the aim of 2.3 times the entries in a gigabyte.
A dictionary holds what a backend's values have in common. The first trial shared dictionaries between servers, and did not earn its protocol.

## Codecs by themselves

Each cell is the ratio with the 8 B header, then µs to pack and to unpack one value of `content: json`. It is the best of five passes on one EPYC core, in processor time. Dictionaries were made from other values.

| | 220 B | 1 KB | 3 KB | 20 KB |
| --- | --- | --- | --- | --- |
| LZ4 | 0.96; 0.5, 0.1 | 1.21; 2.2, 0.4 | 1.67; 5.3, 0.9 | 2.18; 38, 5.6 |
| zstd alone | 1.18; 3.7, 1.9 | 1.66; 8.3, 2.5 | 2.37; 15, 5.8 | **3.13; 56, 20** |
| 16 KB of samples as the dictionary, with no training | 2.81; 2.2, 0.3 | 2.64; 7.6, 2.5 | 3.12; 16, 6.2 | 3.44; 82, 24 |
| Trained, 8 KB | 3.36; 1.5, 0.4 | 2.92; 5.1, 1.8 | 3.26; 12, 5.2 | 3.44; 104, 29 |
| Trained, 16 KB | **3.39; 1.5, 0.4** | **3.01; 3.7, 1.3** | **3.36; 11, 5.2** | 3.48; 81, 21 |
| Trained, 32 KB | 3.43; 1.5, 0.4 | 3.10; 4.5, 1.6 | 3.45; 11, 5.2 | 3.53; 73, 24 |

For short values a trained dictionary is both smaller and quicker than none, since it brings its own entropy tables. Training takes about 30 ms, so it has a thread of its own.
The lab's records may [flatter it at 220 B](json-content.md#ratios), where two real sets gave 2.5 and 5.4.

## Where the dictionary lives

| option | verdict |
| --- | --- |
| Shared by the cell, and named by its hash | Short values would travel packed. It needs agreement, a way to fetch a dictionary, and users' data on one more path. Tried through files, in `b6a5f1c7`. |
| An entry of the store | It could be evicted, and every walk of the store would have to pass over it. Not built. |
| **One for each partition, for the partition's life** | No entry has to name it, and no peer sees it. The partition's layout carries it through a deploy. A home unpacks what it sends, which the asker would otherwise have done. |

It is never retrained. If a backend's values change their shape, they pack about as they would alone, until the cache is next emptied.
The checksum of the plain bytes turns a wrong dictionary into a miss.

## What went wrong

A test's fleet gave every key the same 1,000 random bytes, and `content: random` sliced its values from 64 KB of text. A dictionary learns the first whole, and could learn a quarter of the second.
The test's keys now differ, and slices start anywhere in 512 KB.

All of a server's backends then trained at once. Eight servers on three cores, near their highest rate, spent 0.8 cores on that for 15 s, and failed 73% of one window's pages. Their values did not even compress.
Samples that do not shrink together are now given up with no training. The thread rests a second after each dictionary, and background packing backs off when its timer is late.

## The result

One embedded server read Zipf 0.9 keys that took eight times its capacity, through a loader that slept 0.2 ms for each batch. One run of each, side by side, on a busy machine.

| values | | 0.6.0 | zstd alone | with a dictionary |
| --- | --- | --- | --- | --- |
| 220 B | entries; misses; µs a lookup | 1; 27.8%; 2.8 | 1.00; 28.1%; 2.6 | 2.52; 18.8%; 3.8 |
| 1 KB | | 1; 28.5%; 3.1 | 1.56; 25.3%; 8.1 | 2.77; 18.5%; 6.5 |

With `true-size.yaml`'s mostly long values and scarce memory, dictionaries changed nothing in simulation: 6.16% misses against 6.18%, and 3% more peer bytes.

Three more runs of the finished design, each beside 0.6.0, held 2.48 to 2.51 times the entries at 220 B, 2.78 at 1 KB, 3.02 to 3.18 at 3 KB and 3.05 to 3.07 at 20 KB.
