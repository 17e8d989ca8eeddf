# Runs on one machine, up to 0.4.0

These are past runs, kept as a record. Where processes outnumbered cores, `bench` then ran servers with only the quick compiler.


These are runs of [`bench`](../docs/internals/bench.md) on Java 17. All processes shared one 32-vCPU AMD EPYC virtual machine that ran nothing else.
Its host had other tenants; the processor time lost to it is the steal column of `vmstat 5`. **No run had a violation, and the load kept up in all.**

Runs are at `f72281b`, which is 0.4.0, unless they name a commit or are marked †, which is `640d217`.

## Forty servers, 250,000 to 600,000 lookups a second

`./tailblame bench scenarios/larkspur-quick.yaml --seed N` checks 165 million reads. With the defaults, `tail-blame` and the pool:

| | seed 1 | seed 1 † | seed 2 † | seed 3 † |
| --- | --- | --- | --- | --- |
| windows over goal, of 72 | 0 | 0 | 0 | 0 |
| slow pages | 0.0007% | 0.0007% | 0.001% | 0.0006% |
| p99 | 19 ms | 23 ms | 22 ms | 22 ms |
| p50 | 6.6 ms | 6.9 ms | 6.8 ms | 6.9 ms |
| miss ratio | 3.55% | 3.58% | 3.55% | 3.55% |
| servers' cores | 17.5 | 16.3 | 16.0 | 16.0 |
| p99 of the cold start's first 5 s, not scored | 356 ms | 877 ms | 268 ms | 393 ms |
| longest page, from when it was sent | 279 ms | 509 ms | 213 ms | 351 ms |
| most processor time lost to the host in 5 s | 3% | 13% | 1% | 1% |

The target is at most 0.3% of windows over the goal, with a tenth of the slow pages and half the p99 of the best unpooled baseline. All four runs meet it:
against `shared-lru` below, which ran with seed 1 only, they have about a hundredth of the slow pages and a quarter of the p99.

The margin in processor time is thin: the busiest 5 s left 6 to 16% of the machine idle. An earlier commit
[missed the goal](real-processes.md#a-machine-that-is-nearly-full) on a busy host, and nothing since is known to prevent that.

## Allocation and pooling

The same command with `--policy P --pool on|off`, one run each, with seed 1, at `e1e7acc`.

| | `shared-lru`, pool off | `static`, pool off | `tail-blame`, pool off | `static`, pool on | `tail-blame`, pool on |
| --- | --- | --- | --- | --- | --- |
| windows over goal | 0 | 16.7% | 0 | 0 | 0 |
| slow pages | 0.068% | 4.4% | 0.063% | 0.0011% | 0.0007% |
| p99 | 84 ms | 500 ms | 83 ms | 24 ms | 20 ms |
| p50 | 12.3 ms | 17.2 ms | 12.5 ms | 7.8 ms | 6.6 ms |
| miss ratio | 21.2% | 23.6% | 21.9% | 5.24% | 3.56% |
| turnover | 105 s | 80 s | 100 s | 399 s | 689 s |
| cores: servers, backends | 9.7, 5.4 | 10.2, 5.8 | 10.0, 5.5 | 17.0, 1.6 | 15.7, 1.4 |
| peer bytes a lookup | 0 | 0 | 0 | 695 | 580 |
| `simulate`, mean of 3 seeds: windows, miss ratio | 0, 21.2% | 16.2%, 23.7% | 0, 22.4% | 0, 5.21% | 0, 3.53% |

- Pooling costs the servers 57 to 67% more processor time, and spares the backends nearly three quarters of theirs. It halves p50, since
  fewer pages wait for a backend.
- Pooling alone meets the goal here. [`crowded.yaml`](simulated-runs.md) is the case that needs the allocator.
- That unpooled `tail-blame` run is only level with `shared-lru`, perhaps through [a fault since mended](usual-latency.md).

`simulate` should agree within 5 points of windows and 5% of the miss ratio. That is met above, within half a point and 3%. It is met too by the allocator of 0.4.0
(`a3deeec`), with `--pool off --duration 4m` on another such machine:

| windows / slow pages / miss ratio | seed 11 | seed 12 | seed 13 |
| --- | --- | --- | --- |
| `bench` | 0 / 0.045% / 22.6% | 0 / 0.043% / 22.6% | 0 / 0.043% / 22.6% |
| `simulate` | 0 / 0.043% / 22.6% | 0 / 0.043% / 22.6% | 0 / 0.042% / 22.7% |

`simulate` gives code no time, so it cannot foresee a run that is short of processor time.

## Losing servers at the peak

`./tailblame bench scenarios/lost-servers.yaml --seed N` kills 4 of 40 pooled servers, pauses 4, and restarts all in turn, at
600,000 lookups a second. Each run checks 125 million reads.

| | seed 1 | seed 1 † | seed 2 † | seed 3 † |
| --- | --- | --- | --- | --- |
| healthy servers' pages: windows over goal, of 34 | 0 | 0 | 0 | 0 |
| slow pages | 0.007% | 0.006% | 0.009% | 0.001% |
| failed pages | 0.003% | 0.004% | 0.003% | 0.00005% |
| p99 | 42 ms | 43 ms | 46 ms | 44 ms |
| all pages: windows over goal | 3 | 3 | 3 | 3 |
| slow pages | 0.72% | 0.68% | 0.71% | 0.67% |
| most processor time lost to the host in 5 s | 0 | 0 | 2% | 3% |

The target is no window over the goal for healthy servers' pages, and all four runs meet it. The three windows for all pages are the pause and the one after.

The scenario needs 27 to 28 of the 32 cores, 23 of them for the servers. An earlier commit [missed the target](real-processes.md#a-machine-that-is-nearly-full)
when the host took 30%. These runs were on quiet hosts, so they do not show that cured.

## Hits at a peer

`./tailblame bench scenarios/peer-hits.yaml --seed N` sends 2,000 pages a second to 8 servers, over loopback (`e1e7acc`). A page has 50 keys of 2 KB, which fit
in the pool but not in one server. No lookup missed. Seeds 1, 2 and 3:

| a page's p50, ms | p99, ms | servers' cores | peer bytes a lookup |
| --- | --- | --- | --- |
| 1.18, 1.16, 1.11 | 3.26, 2.96, 2.82 | 2.0, 2.1, 2.1 | 1,450 |

By those bytes, about two lookups in three were answered by a peer, and the others locally.

## The demo

`taskset -c 0,1 ./tailblame demo --policy P`, one run each.

| | windows over goal | slow pages | p99 |
| --- | --- | --- | --- |
| `tail-blame` | 18%: the first 15 s of the slowdown | 0.41% | 104 ms, and 21 to 36 ms in the last 40 s |
| `static`, at `e1e7acc` | 94% | 16% | 298 ms |

Runs on several machines, and `larkspur.yaml` in real time, are in [At scale](runs-on-many-machines.md).
