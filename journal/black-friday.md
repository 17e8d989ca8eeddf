# What fills the machine on Black Friday?

## The question

The target has 40 servers in three zones meet a sale of a million lookups a second, while the hottest keys are rewritten 24,000 times a second and four servers are lost. It holds in virtual time, where code takes no time.
Does it hold on real processes, on one machine with 32 cores? If not, is it the servers that fill the machine, or the load and backends?

## The method

The scenario was cut to the sale. Its backends, keys and workers are unchanged. The load rises to 5,000 pages a second in 50 s, and to 20,000 between 60 and 65 s. Four servers are killed at 85 s and started
again at 90 s. The run ends at 100 s, before they return. So the caches are emptier than in the whole scenario, and there is no slowdown, repricing or deploy. The machine was an EPYC virtual machine that ran nothing else.

## The first runs

`53dbfe71` and `a71f1a78`, which adds the [longer warm-up](warm-up.md), ran alternately. The host took much of the processor time from the first run of each.

| | before | with the warm-up |
| --- | --- | --- |
| Windows over the goal, of the sale's 8 | 8, 8, 6 | 8, 7, 6 |
| Failed pages | 84, 12, 12% | 24, 5.3, 5.6% |
| Pages past their deadline | 38,325; 982; 172 | 429; 69; 354 |
| Cores for compiling in the sale's first 10 s, in the last two runs | 5.4 to 7.5 | 2.9 to 3.3 |

No value was wrong or stale. In the sale's best windows the p50 was about 65 ms and the p99 110 to 130 ms. The machine was full, so the sale's start and the loss each put it over:

| cores | at 5,000 pages a second | at 20,000 |
| --- | --- | --- |
| Servers' own threads | 17 | 21 |
| Servers' collectors | under 0.1 | **1.6 to 2.2** |
| Servers' compilers | 1 to 2 | 0.7 to 3.3 |
| The load | 0.9 | 2.4 |
| Backends | 1.9 | 2.6 |

So the servers fill it. The load and backends take a sixth.

## The collector

Our guess was that each server kept the feeds' changes alive. That was wrong: nine servers with the same load each, and cores to spare, spent 0.01 cores on collecting, and 2.5% of their time on feeds.

The collector's log had the cause. One pause ran for 15 ms, against a target of 5. G1 answered by shrinking the young generation from 230 MB to one region of 8 MB, so that it collected
thirty times as often, at 4 ms each time. On a full machine most pauses wait for a core, so it would never grow back. The young generation is now at least half the heap.
In an overloaded fleet of eight on 3 cores, that took collecting from 0.05 to 0.07 cores down to 0.01. The log is from the small fleet, so for the forty this cause is inferred.

The same profile showed 2.3% of a server's time in zeroing buffers. `bench` gives each of 40 servers a heap of 400 MB, and Netty pools no large buffer in a heap of 512 MB or less. That mode is now off.

The rest of that profile is flat: 28% in socket calls, 7% reading the store and 6% writing it.

## What is not known

The target is **missed** so far. The forty were not run again after those two changes, which should free about 2.5 cores, or after later changes to hubs and hops.
The whole scenario has not been run on real processes with this code. The load and backends were not made cheaper.

The sale's start and the loss still set off about 3 cores of compiling. Rehearsing fleet homes, refreshes and a lost peer is the next thing to try.
