# Do real processes survive the three failures?

An allocator can fail in three ways: it is slow to follow a backend, it moves space that cannot help, or it is misled by its reports.
We ran each with `./tailblame bench FILE --policy NAME --seed 1`, on three real servers. Each file is `scenarios/demo.yaml` with one change:

| failure | the change |
| --- | --- |
| Fivefold | None. `reviews` becomes five times slower. |
| Hits 98% | Add `{name: stock, lookups: 2, keys: 1000, zipf: 0.9, value: 1KB, writes_per_second: 15, workers: 100, service: 15ms}`. It becomes ten times slower, and `reviews` stays well. |
| Lost | Add the event `{at: 25s, for: 85s, report_loss: 0.5}`. |
| Skewed | Add `server_skew: 1` and `{at: 25s, for: 85s, report_loss: 1, servers: 2}`, so that only the least busy server is heard. |
| Late | Add `{at: 25s, for: 85s, report_delay: 10s}`. |

Each cell is one run, on two cores of a busy machine. The three policies ran side by side, but for the skewed run of `tail-blame`, which found its port in use and ran afterwards. No run broke a promise.

| windows over, of 17; slow pages; fetches for each 100 lookups | `tail-blame` | `shared-lru` | `robinhood` |
| --- | --- | --- | --- |
| Fivefold | 3; 0.41%; 27.1 | 16; 2.45%; 28.0 | 16; 11.4%; 33.0 |
| The same, simulated | 2; 0.33%; 27.3 | 16; 2.38%; 28.0 | 16; 11.1%; 33.0 |
| Hits 98% | 0; 0.020%; 24.5 | 0; 0.024%; 25.2 | 0; 0.043%; 31.2 |
| The same, simulated | 0; 0.035%; 24.7 | 0; 0.055%; 25.3 | 0; 0.047%; 31.0 |
| Lost | 2; 0.35%; 27.1 | 16; 2.38%; 28.0 | 16; 12.0%; 33.0 |
| Skewed | 4; 0.51%; 27.4 | 16; 2.43%; 27.9 | 16; 11.8%; 33.0 |
| Late | 4; 0.67%; 27.1 | 16; 2.38%; 27.8 | 16; 12.9%; 33.3 |

The backend that hits 98% ends with a share of 2% under `tail-blame`, and of about 14% under `robinhood`. The slow pages in that row are too few to rank the policies. In its run of `tail-blame`, 0.14% of pages were also sent late.

These runs last under two minutes, so `robinhood` has little time to move away from equal shares. And `demo.yaml` has been in the project for long, so it is no unseen workload. The first two failures ran at `4e37fbdd`, and the rest at `dd6b0bba` with the fix below.

The first runs with lost, skewed and late reports had 11 to 12% slow pages under `tail-blame`, 20 to 22% under `shared-lru`, and 54 to 87% under `robinhood`. Their servers [did not pool](bugs/report-tap-stops-pooling.md), through a bug in `bench`.
