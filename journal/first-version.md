# The first version

**`8b7c7d6`** is the first commit on which the whole job was measured: servers, controllers and simulated backends as
real processes, `demo`, `up` and `bench`, the store's model and concurrency tests, and the tests with real clients. It
already has pooling. The README came later.

## Its scores

`./tailblame bench scenarios/larkspur-quick.yaml --pool off`, 40 server processes on a 32-vCPU AMD EPYC virtual machine.
The load kept up through the peak of 600,000 lookups a second.

| | windows over goal | slow pages | p99 | miss ratio | violations in 165 million reads |
| --- | --- | --- | --- | --- | --- |
| `static` | 16.7% | 10.9% | 500 ms | 22.0% | 0 |
| `tail-blame` | 0 | 0.088% | 90 ms | 19.9% | 0 |

`simulate` gave the same windows, and miss ratios within 0.3% of these.

## `1b1b1f1` against it

`./tailblame bench scenarios/larkspur-quick.yaml --warmup 20s --duration 30s`, pool on, on the same kind of machine,
alternately, three times each. It is shortened, so it covers the cold start and 250,000 lookups a second, but not the peak.

| | first version | `1b1b1f1` |
| --- | --- | --- |
| p99, ms | 29.7, 23.9, 23.2 | 26.4, 23.4, 23.2 |
| p50, ms | 10.0, 9.1, 8.6 | 10.4, 8.9, 8.8 |
| servers' cores | 16.5, 16.7, 16.3 | 17.3, 17.0, 17.1 |
| pages past their deadline | 4,902, 348, 256 | 4, 28, 1 |
| late pages not counted, as the load itself was behind | not reported | 19, 140, 1 |

Latency is the same. The later version takes 4% more processor time. It keeps its deadlines far better when it starts
cold; [real-processes.md](real-processes.md) says why. Each commit ran its own checker.

## `c699a20` against it

The figures are in [real-processes.md](real-processes.md#against-the-first-version). The runs used the scenario as it is, stopped at 410 s, so
they cover the cold start, the ramp and the whole peak. Each commit ran its own load, backends and checker.

The first version exited 1 in all three runs and `c699a20` in none. The late pages that we saw listed were from the cold start, the
only window over the goal. The first version's worst run, seed 1, also lost up to 11% of 5 s to the host; no other run lost over 2%. So its
p99 of 31 ms says little, and the other two pairs differ by 3.1 and 0.6 ms.

With time to spare, the pooled fleet was already far under the goal in the first version, so this job has little room to show
later work on allocation. It got no cheaper in processor time.
