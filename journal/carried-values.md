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

## Limits

Every server is sent every value. At 50,000 changes a second of 200 B, that is 10 MB/s for each server: 400 MB/s from the relays of 40, and too much for 1,000.

A fetch that a change overtakes is not renewed, so it takes no values. A key that is written more often than its fetch takes gains nothing, unless it was held before. For a loader, that is any key written within 2 s of each load.
