# Changes that carry their values

**Problem.** A price that is rewritten all the time is fetched once a lease, even by an ideal cache. The writer already has the new value.

## The rule

A server takes a carried value only over a *renewed* entry with a lower version, and keeps that entry's stamp. A renewed entry misses no earlier change and no drop, and so neither does a higher version of it.
Drops, groups, resets and peers then needed no case of their own. Anything else is a plain change.

- **Feed order is not enough.** Two publishers can swap events, so the entry needs its source's version. That takes 9 bytes, in the entries that have one.
- **A lower version could be ignored**, which would save a fetch. But a restore, or a row that is made again, can start versions afresh, and ignoring those would be stale for good.
- **Values are beside the keys, not instead of them.** With two separate lists, any code that knew only `keys()` would lose changes. Each value stands for one mention of its key, so answers can be joined and values dropped at any hop. A key with more mentions than values has had a plain change, such as a deletion.
- **Values have their own 32 MB** in a relay. In the window of keys, they would have cut how far back a restarting server can replay.

## Measured

| fetches | with values | without |
| --- | --- | --- |
| Three sidecars and two relays, 15 s, 36,000 reads and up to 200 writes a second, both Zipf 0.9 over 1,500 keys; one run each, with 0.6.0's eager refresh | 17 | 2,082 |
| The rewritten backends of lean-sale, simulated with seed 1 and `--refresh off` | 0.08, 0.10, 0.18 | 1 |
| The same for lean-repricing | 0.08, 0.10, 0.23 | 1 |

A hit on an entry with a version took 118 to 193 ns in three runs on a busy machine, against 99 to 114.

## Who is sent a value

At first every server was sent every value. At 200,000 changes a second of 200 B, that is over 40 MB/s for each server, which holds perhaps a twentieth of those keys. Two values in five did not even fit their answer.

| option | verdict |
| --- | --- |
| Each server keeps a filter of its keys at each relay | Not built. It is megabytes of state for each link, to be aged and sent again. |
| **A relay holds back a large answer's values, and the server claims those whose keys it holds** | Chosen. It costs a round trip and a second look in the store. A claim that fails only makes plain changes. |
| **Logs keep their values packed, and two logs share them** | Chosen. A claim then scans an array of hashes, and the 32 MB reach back about three times as far. |

One process ran a relay and made 200,000 changes a second to a million keys. Another ran the servers, each holding a twentieth of the keys. Both shared three cores with other jobs, and the builds took turns.
The last column is how many held keys needed a fetch after 20 s.

| | servers | runs | relay, % of a core | each server, % | MB/s to each | needed a fetch, % |
| --- | --- | --- | --- | --- | --- | --- |
| Every value | 4 | 3 | 24 (one run) | 17, 18, 15 | 25, 26, 26 | 66, 55, 59 |
| **Claims and packing** | 4 | 3 | 18 (one run) | 16, 17, 17 | 4.1, 4.1, 4.1 | 2, 0, 0 |
| Every value | 8 | 4 | 23 to 37 | 12 to 21 | 21 to 25 | 74 to 91 |
| Packing alone | 8 | 2 | 49 (one run) | 20, 25 | 27, 31 | 66, 100 |
| Claims alone | 8 | 7 | 32 to 40 | 12 to 16 | 2.7 to 3.6 | 30 to 84 |
| **Claims and packing** | 8 | 8 | 18 to 24 | 13 to 19 | 2.5 to 4.4 | 0 four times, 6, 12, 26, 100 |
| No values at all | 8 | 1 | 8 | 8 | 2.0 | 100 |

About as many runs again are left out, in which the servers filled late or the relay's process may have ended first. Claims did not save a server any processor time, though it now takes more of the values.
Without packing the relay's pauses took 5 to 9% of its time in the earlier runs, against 0.4 to 3% with it. In the last runs they were under 1% either way. Forty servers were not tried.

## Limits

At 200,000 changes a second of 200 B, a relay's 32 MB hold 0.7 s. A server that is further behind gets plain changes, which may explain the worse runs above. Every server is still sent every key.

A fetch that a change overtakes is not renewed, so it takes no values. A key that is written more often than its fetch takes gains nothing, unless it was held before. For a loader, that is any key written within 2 s of each load.
