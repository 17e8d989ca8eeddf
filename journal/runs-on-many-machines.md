# Runs on many machines, up to 0.4.0

These are past runs, kept as a record. Where processes outnumbered cores, `bench` then ran servers with only the quick compiler.


Real processes on many machines: [forty servers under faults](#forty-machines), [`larkspur.yaml` in real time](#larkspuryaml-in-real-time),
and [1,000 servers](#a-thousand-servers). All use `tail-blame` and the pool. The only violations in any run were late pages: none served a stale or wrong value.

| target | result | |
| --- | --- | --- |
| Forty machines hold the goal at 250,000 lookups a second | In every scored window | met |
| And at 600,000, through a power loss and a split | 7 of the peak's 12 windows were over | **missed** |
| With no violation | 67 of 2.9 million pages were late; those listed were from newly started JVMs | **missed** |
| `larkspur.yaml` holds the goal in real time | 4.7% of windows were over, and one page was late | **missed** |
| 1,000 servers: a policy on 99% within 1 s | 0.29 to 0.42 s | met |
| A controller under 2 cores | 0.67 | met |
| No stale read at 20,000 writes a second | None in 3.6 million | met |
| CPU and connections for each server within 1.5x of the 40-server figure | 0.9x and 1.2x | met |
| With no violation | 3 of 73,000 pages were late, on machines that were out of CPU | **missed** |
| 1,000 servers on one machine | Not run: they need about 137 GB. Up to 61 shared one | **missed** |

The 1,000 servers carried only **50,000 lookups a second**, against the 15 million that they are meant for.

## The machines

They were AMD EPYC virtual machines on shared hosts, with 4 GB a core and Java 17. Their speed differs by up to twice, and from one
hour to the next. Their network is a tunnel with one thread on each machine, and a round trip takes at least 1.6 ms. When a machine is busy,
its host also withholds about a fifth of its cores. So the latencies measure the machines as much as the cache.

Each run is [`up --as` on every machine and `bench` on one](../docs/internals/bench.md), with the flags in its section. Pages are sent
from beside each server, as an app's would be. `scripts/fleet-cost` gives a machine's cores, sockets and memory by role.

## Forty machines

Each server had a 2-core machine. Backends had six others, of 2 and 4 cores, which also sent the pages of the four servers that were to lose power.
`bench` had one of its own. Each side of the split had a controller, and both sides reached the backends.

```sh
FLEET="scenarios/larkspur-quick.yaml --duration 270s --shrink 4 --port 7000 --backend-processes 9
       --servers-on s1,...,s40 --load-on b1,b2,b3,b4,s5,...,s40 --backends-on b1,...,b6 --controllers-on s17,s40"
```

The peak of 600,000 lookups a second runs from 350 to 410 s, while backends are slowed fivefold.

This is one run, at `e1e7acc`.

| p99 of a 5 s window | | why |
| --- | --- | --- |
| at 250,000 a second | 17 to 60 ms | |
| at the peak, before any fault | 52 ms | |
| 356 s: four machines lose power | **664**, 86 ms | Pages that are sent to a dead machine wait for TCP to say so. The others take on its pages and keys. |
| 366 s: they start again, with their disks | 72, **502, 293, 196 ms** | A new JVM with an empty cache gets its whole load at once. Its machine had under 0.1 idle cores for the next 15 s. |
| 386 s: 20 are cut off from 20, for 15 s | **354, 157**, 114, **162 ms** | Each half fetches for itself, so misses double. Most of the restarted machines were still out of CPU. |

| whole run | |
| --- | --- |
| windows over the goal, of 54 | 7 |
| p50, p99 | 12, 130 ms |
| slow pages, failed pages | 0.75%, 0.11% |
| miss ratio, turnover | 5.5%, 385 s |
| checked reads | 143 million |
| `past_deadline`, and the longest page | 67, 0.76 s |

`bench` listed nine of the late pages. Seven were sent in the first 3 s of the warm-up, and two to a restarted server during the split. Each time
the machine had almost no idle time. The senders fell behind in the warm-up, and kept up after it.
[Two runs of 0.2.0](many-machines.md#forty-machines-at-020) lie on either side of this one, so it shows no gain from the work on cold starts.
In those a server used about 0.2 cores at 250,000 lookups a second, and 0.31 to 0.33 at 600,000.

### Until it breaks

The same layout at `35e6eb9`, with `scenarios/rising-load.yaml --shrink 4`, no faults, and every server's pages from its own machine:

| lookups a second | p50 | p99 | slow pages | idle cores, of 2: median and least |
| --- | --- | --- | --- | --- |
| 600,000 | 20 to 33 ms | 60 to 117 ms | up to 0.6% | 0.5, 0.2 |
| 820,000, the last within the goal | 32 ms | 94 ms | 0.05% | 0.4, 0.2 |
| 870,000 | 33 ms | 184 ms | 1.3% | 0.4, 0.2 |
| 1,060,000 | 47 ms | 502 ms | 6.9% | 0.4, 0.03 |
| 1,470,000 | 67 ms | 502 ms | 11% | 0.3, 0.1 |

**The machines' CPU broke first**, on the slowest of them. At the top a server used 0.42 cores and the tunnel 0.34; the sender, the kernel and the host had the rest.
The backends' machines still had idle cores. Nothing collapsed: servers shed 18,000 of 2.6 million pages, and sent one miss in six straight to the backend.
Of 129 million reads none was stale. There were 26 late pages, of up to 0.71 s; those listed were on one machine, in a window in which it had no idle time.

## larkspur.yaml in real time

All 90 minutes, once, at `883c062`. Eight 8-core machines each had five servers, their pages and some backends. A ninth had the controllers and `bench`.

```sh
FLEET="scenarios/larkspur.yaml --shrink 64 --port 7000
       --servers-on s1,...,s8 --load-on s1,...,s8 --backends-on s1,...,s8 --controllers-on c"
```

| | real processes | `simulate`, at true size, with the same commit and seed |
| --- | --- | --- |
| windows over the goal | **4.7%**: 17 of 360 | 0 |
| slow pages, failed pages | 0.24%, 0.016% | 0.00004%, 0 |
| p50, p99 | 14, 78 ms | 4, 11 ms |
| miss ratio | 3.4% | 2.8% |
| turnover | 5,770 s | 7,230 s |
| checked reads | 1.48 billion | 1.48 billion |
| violations | **1 `past_deadline`**: 0.61 s | none |

- Fifteen of the windows were in or just after the peak. The machines had 3 idle cores and no server shed a page, but each tunnel's one thread was 80 to 95% busy. That is the likeliest cause: with a tunnel for each server, `rising-load.yaml` held the goal at the same rate. The runs of 1,000 servers were going on then, and may have shared its hosts.
- Two were full collections in the processes of simulated backends, which have since been given a collector with short pauses.
- The late page was in the first seconds, on a machine that was out of CPU while its JVMs compiled.
- Two things add misses here. An entry's key and overhead do not shrink with its value, and a cell whose hops are slow gives some up.

## A thousand servers

[`thousand.yaml`](../scenarios/thousand.yaml) has 100 backends and 20,000 writes a second. Each column is one run at `35e6eb9`, with 40 s scored after 40 s of
warm-up, 8 relays, 2 controllers and a secret on every link. Servers ran with only the quick compiler, 40 to 61 on an 8-core machine and 12 on a 2-core one.
Relays and backends had 6 to 13 other machines, and the controllers shared one of 8 cores with `bench`.

```sh
FLEET="scenarios/thousand.yaml --servers 1000 --relays 8 --backend-processes 16 --port 7000
       --servers-on s1,s2,... --load-on s1,s2,... --backends-on b1,b2,... --controllers-on c"
```

| servers | 40 | 200 | 1,000 | 1,000 at twice the rate |
| --- | --- | --- | --- | --- |
| machines for the servers | 1 | 4 | 43 | 43 |
| cells × servers in each | 1 × 40 | 4 × 50 | 16 × 63 | 16 × 63 |
| lookups a second | 2,040 | 9,920 | 50,200 | 99,100 |
| cores for each server | 0.076 | 0.078 | 0.068 | 0.076 |
| sockets for each server | 199 | 217 | 242 | 243 |
| cores for each controller | 0.19 | 0.37 | 0.67 | 0.70 |
| memory of each controller | 164 MB | 214 MB | 753 MB | 786 MB |
| cores for each relay | 0.15 | 0.24 | 0.57 | 0.59 |
| a policy reaches 99%, of about 40 timed | 0.06 to 0.24 s | 0.13 to 0.39 s | 0.29 to 0.42 s | 0.55 to **2.9 s** |
| the worst while the JVMs start | 0.6 s | 0.8 s | 1.5 s | 1.5 s |
| oldest feed evidence on any server, median and worst | 0.37, 0.87 s | 0.38, 0.81 s | 0.49, 1.7 s | 2.7, 17 s |
| checked reads, of which none was stale | 145,000 | 712,000 | 3.6 million | 6.8 million |
| late pages | 0 | 0 | **3** | **1,471** |
| p50, p99 | 20, 53 ms | 22, 69 ms | 33, 122 ms | 76, 1,250 ms |
| windows over the goal, of 8 | 0 | 0 | 0 | 8 |

One page a second for each server was the most that these machines carried. At two, the slower ones had no idle time, and half of the policies took over 1 s.
Caches stay cold at such rates: over 80% of lookups missed. In both runs of 1,000 the senders fell behind.

Another run at 50,000 a second had its backends and relays on six machines. One of their tunnels filled, and retransmitted 8,000 segments a second. All 8 windows
were over the goal, 35% of pages failed and 29 were late. Policies still took at most 0.53 s, and no read was stale.

A server's sockets are two for each peer, one for each backend, relay and controller, and its clients'. They
stop growing once cells are full. A policy's time is what the leader's `status` shows. It includes merging the
reports and the journey of the report that confirms it, so it errs high.

### Fifteen million lookups a second

This is arithmetic, and was not run. It is 15,000 a second for each server, which is what each of the forty machines carried at the peak.

| part | how it depends on lookups | at 15 million a second |
| --- | --- | --- |
| servers | 0.31 cores at that rate, with 20 backends and warm caches. The 100 backends and their writes add at most 0.07. Refetching after so many writes is not counted. | About 0.4 cores each, and 400 in all. |
| controllers | Barely: a report has a fixed number of counters, and about 1,000 arrive each second. | Under 1 core each. |
| relays | Not at all. They follow writes × servers. | About 5 cores in all, and under 200 MB/s. |
| backends | Cells do not read from each other, so each of the 16 fetches a key for itself. | About 600,000 fetches a second, at the forty machines' 4% of misses. |

## Limits

- **Leave servers spare CPU**, most of all when they start. One that is short of it [sheds pages](../docs/sidecar.md). Bring a restarted server's traffic back gradually.
- **Leave relays spare CPU.** Servers that have fallen behind catch up only with what is left over. After both relays of 100 servers were frozen for 40 s, all had caught up in 18 s. That took all of the CPU of the servers' machines, and 41 pages were late. Relays with a third of a core each caught up only after the writes had stopped.
- Every server reads every change, so its cost grows with the fleet's writes, not with its own share of them.
- Every controller hears every server; there is no tier of collectors. Reports slow down to one in 3 s as the fleet grows to 3,000 servers, and the cost rises again beyond that.
- Servers stay on a relay while it is prompt, so one that is added or restarted takes only the servers that start later or move.
