# The audit's trials of 0.10.0

These are all the runs of the [trials](../docs/internals/audit.md#the-trials) on the last builds of 0.10.0. **They do not pass.** Of 39 runs, 12 kept every line, 26 broke some, and one had no verdict.
They judged 49.7 million values through 1,551 faults, and **none was wrong or stale**. Each of the 23 trials ran at least once, and so did an upgrade from 0.9.0, back, and up again.

Each run had seed 1, TLS and the warm-up. No limit, load or seed was changed. One check was [replaced](bugs/audit-counts-herd-after-new-epoch.md), from the run of 22:47 on.

## The cores

All runs shared six virtual AMD EPYC cores, two runs at a time, where the audit asks for eight idle ones. Builds and tests ran there too until 22:55. The cores were under a tenth idle for 80% of the time.
The process that only starts a trial had a small heap.

From about 21:20, one lane had first call on the cores, and the second had mostly what was left. The second's nice value was 12 until 21:40, and then 5. So its runs test answers on a starved machine, and say little about times.
Of the 16 runs in the first lane, nine kept every line. A trial of six servers fills six cores by itself.

## The frozen code

The commit f27e97bc is f5401fe8 with two small fixes. These 15 runs judged 16.2 million values through 544 faults, and four kept every line.

| trial | commit | start | lane | faults | values judged | hit on own server | cost no fetch | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `mariadb-primary` | f5401fe8 | 22:36 | second | 29 | 738,793 | 95.54% | 95.55% | `NO_SLACK` 3 |
| `zone-values` | f5401fe8 | 22:39 | first | 45 | 1,742,538 | 96.07% | 96.71% | `FLEET_FETCH` 1, `NO_SLACK` 2 |
| `event-failover` | f5401fe8 | 22:40 | second | 5 | 440,248 | 95.40% | 95.70% | none |
| `values` | f5401fe8 | 22:42 | second | 26 | 699,778 | 96.47% | 96.79% | none |
| `immutable` | f5401fe8 | 22:44 | first | 26 | 725,100 | 100.00% | 99.99% | none |
| `postgres-primary` | f5401fe8 | 22:46 | second | 27 | 710,560 | 95.39% | 95.90% | `NO_SLACK` 1 |
| `zones` | f5401fe8 | 22:47 | first | 45 | 1,797,425 | 94.05% | 95.90% | `HITS` 1 |
| `http-batches` | f5401fe8 | 22:49 | second | 39 | 816,896 | 95.59% | 95.65% | `DEADLINE` 1, `NO_SLACK` 6 |
| `zone-values` | f27e97bc | 22:53 | first | 46 | 1,791,397 | 96.06% | 96.70% | none |
| `mysql` | f27e97bc | 22:53 | second | 38 | 972,724 | 95.29% | 95.95% | `NO_SLACK` 5 |
| `no-feed` | f27e97bc | 22:59 | second | 41 | 1,086,493 | 42.01% | 49.99% | `FETCH_CAP` 1, `NO_SLACK` 1, `CONTAINED` 1 |
| `event-values` | f27e97bc | 22:59 | first | 72 | 1,910,873 | 96.28% | 96.72% | `CONTAINED` 613 |
| `grpc` | f27e97bc | 23:04 | second | 42 | 693,143 | 95.75% | 95.58% | `DEADLINE` 2, `NO_SLACK` 52, `CONTAINED` 1,555 |
| `groups` | f27e97bc | 23:08 | first | 38 | 1,358,417 | 89.79% | 94.65% | `HITS` 1, `DEADLINE` 1, `NO_SLACK` 4 |
| `values` | f27e97bc | 23:10 | second | 25 | 680,752 | 96.48% | 96.77% | `NO_SLACK` 7 |

There was no time on these commits for `debezium`, `outbox`, `events`, `postgres`, `mariadb`, `mysql-primary`, `mysql-binlog`, `mariadb-binlog`, `longer-bound`, `redis-cluster` or an upgrade.

## The runs before it

| trial | commit | start | lane | faults | values judged | hit on own server | cost no fetch | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `groups` | 04561236 | 21:14 | half | 38 | 1,307,634 | 89.77% | 94.67% | `HITS` 1, `DEADLINE` 7, `NO_SLACK` 26, `CONTAINED` 237 |
| `event-values` | 04561236 | 21:15 | second | 73 | 1,616,463 | 96.22% | 96.65% | `DEADLINE` 187, `NO_SLACK` 771, `CONTAINED` 62,188 |
| `zones` | 04561236 | 21:19 | first | 45 | 1,707,866 | 93.96% | 95.86% | `HITS` 1, `FLEET_FETCH` 1, `CONTAINED` 11 |
| `mysql-binlog` | 04561236 | 21:25 | first | 52 | 1,031,643 | 95.54% | 96.09% | none |
| `zone-values` | 04561236 | 21:26 | second |  |  | 92.83% | 96.31% | No verdict |
| `events` | 04561236 | 21:29 | first | 51 | 1,429,443 | 95.10% | 95.73% | none |
| `no-feed` | 04561236 | 21:33 | second | 38 | 981,763 | 40.50% | 47.14% | `DEADLINE` 231, `NO_SLACK` 556, `CONTAINED` 6,378 |
| `redis-cluster` | 04561236 | 21:36 | first | 32 | 833,965 | 98.89% | 98.82% | none |
| `zone-values --upgrade-from 0.9.0` | cba96792 | 21:40 | first | 51 | 5,158,280 | 96.07% | 96.70% | none |
| `postgres-primary` | cba96792 | 21:42 | second | 26 | 625,775 | 95.13% | 95.07% | `DEADLINE` 36, `NO_SLACK` 235, `CONTAINED` 1,847 |
| `grpc` | 18e1e580 | 21:48 | second | 40 | 859,571 | 95.60% | 96.00% | `CONTAINED` 50 |
| `values` | 18e1e580 | 21:54 | second | 25 | 685,527 | 96.45% | 96.78% | `NO_SLACK` 2 |
| `zone-values --upgrade-from 0.9.0` | 18e1e580 | 21:57 | first | 51 | 4,409,643 | 96.08% | 96.71% | none |
| `mariadb-binlog` | 18e1e580 | 21:57 | second | 50 | 1,011,892 | 95.38% | 95.90% | `NO_SLACK` 1, `CONTAINED` 6 |
| `postgres` | e6caf821 | 22:03 | second | 39 | 908,777 | 95.50% | 95.97% | none |
| `http-batches` | e6caf821 | 22:08 | second | 40 | 798,839 | 95.47% | 95.85% | `DEADLINE` 23, `NO_SLACK` 152, `CONTAINED` 3,535 |
| `grpc` | e6caf821 | 22:11 | first | 40 | 881,519 | 95.59% | 96.00% | `CONTAINED` 17 |
| `mysql` | e6caf821 | 22:13 | second | 38 | 811,489 | 92.98% | 92.82% | `HITS` 1, `DEADLINE` 6, `NO_SLACK` 67, `CONTAINED` 475 |
| `debezium` | a65a3b12 | 22:17 | first | 60 | 1,625,691 | 95.56% | 96.09% | none |
| `immutable` | a65a3b12 | 22:23 | second | 20 | 686,748 | 100.00% | 99.99% | `ONE_FETCH` 4, `DEADLINE` 2, `NO_SLACK` 32, `CONTAINED` 290 |
| `longer-bound` | a65a3b12 | 22:25 | first | 55 | 2,808,710 | 94.43% | 96.07% | `HITS` 1, `NO_SLACK` 2 |
| `mariadb` | 9552cb5c | 22:27 | second | 44 | 1,090,527 | 95.46% | 95.66% | `DEADLINE` 1, `NO_SLACK` 2, `CONTAINED` 52 |
| `mysql-primary` | 9552cb5c | 22:32 | second | 33 | 824,932 | 84.37% | 86.67% | `HITS` 1, `DEADLINE` 5, `NO_SLACK` 30, `CONTAINED` 102 |
| `outbox` | 9552cb5c | 22:33 | first | 66 | 1,437,407 | 95.25% | 95.88% | none |

`zone-values` had no verdict because two relays and a server did not start in time on what was left of the cores. In the runs of e6caf821, the audit's gRPC service also printed the times of its first calls.
The upgrade ran twice by a slip in the queue. `values` and `zones` were not upgraded.

These runs led to two fixes: [an outage left a price](bugs/outage-leaves-a-price.md), and [busy connections barred a retry](bugs/busy-connections-bar-a-retry.md).

## Why the lines broke

| line | cause |
| --- | --- |
| `ONE_FETCH` | Four keys of one batch overlapped by 31 ms, in the second lane. The audit's service was then reading requests about 0.4 s late, where promise 5 assumes 250 ms. [That is an inference](bugs/second-fetch-in-one-audit.md#a-second-burst). |
| `FETCH_CAP` | One server seemed to have 257 keys held, of 256. That is most likely [a miscount](#the-257th-key). |
| `HITS`, in `zones`, `longer-bound` and `groups` | [By design](#the-line-of-95). |
| `HITS`, in `mysql` and `mysql-primary` | Starved runs, whose clients made only 1,812 and 1,513 of their 3,000 lookups a second. `mysql` later hit 95.29%. `mysql-primary` did not run again. |
| `FLEET_FETCH` | [The audit was wrong](bugs/audit-counts-herd-after-new-epoch.md). With the new check, `zones` and `zone-values` each fetched a new key 1.00 times. |
| `CONTAINED`, in `zones` | A zone that came back had a price. That is [fixed](bugs/outage-leaves-a-price.md) as far as a simulation shows, and the next runs of `zones` and `zone-values` kept the line. |
| `CONTAINED`, in the last `event-values` | Kafka was restored, so every entry lapsed at once, at a service that takes one key a request. Servers refused pages for about half a second, while their event loops waited for a core for up to 360 ms of each 500. |
| `CONTAINED`, at a trial's first page | `grpc` lost it in all three runs, and `mysql` and `mariadb` once each. The first gRPC call took 207 ms to reach the service's code and 60 ms there, and absent keys then needed more calls. Both ends were loading classes, on full cores. Which end is slower was not measured. |
| `CONTAINED`, as replicas were cut off | `mariadb-binlog` lost six lookups of one page, which had a deadline of its own and so no retry in time. That is a known issue. The last `no-feed` lost one lookup that waited too long for a connection, 2 s into the cut, which was not traced further. |
| `DEADLINE`, `NO_SLACK`, and the rest of `CONTAINED` | Full cores, as far as we can tell. Each of the 1,045 late or failed pages that were kept ended in a second when the cores were under a tenth idle, but so were four samples in five. In the three cases of the first lane that we looked up, event loops had waited for a core for 175 to 470 ms of each 500. The second lane's thousands were not traced one by one. |

### The line of 95%

One key in twenty is absent, and under a separate feed [no absent key is renewed](doubtful-answers.md), since a fault could have made it so. This is a model of the calm, with the mean of three seeds.
It has the trial's keys and writes, a lease of 1.45 s, one fetch for the whole fleet, and no refresh.

| fleet | misses on own server | fetches | of those, for absent keys | measured misses; fetches |
| --- | --- | --- | --- | --- |
| Three servers | 5.00% | 3.61% | 2.96% | 4.4 to 4.9%; 3.9 to 4.5% |
| Six servers | 6.29% | 3.61% | 2.96% | 5.6 to 6.0%; 3.9 to 4.1% |
| Six, with groups | 10.98% | 5.07% | 2.94% | 10.2%; 5.3% |

So `groups` cannot keep its fetches under 5% with that lease, and a refresh only adds fetches. Even a lease of the whole 2 s, which leaves a page no time, gives 4.75% and misses 10.0%.

| option | why not |
| --- | --- |
| Renew absent keys | It breaks the first promise. |
| Refresh a changed entry at any hit | [It was tried](late-refresh.md#any-hit-on-a-changed-entry-tried-and-taken-back). It takes `zones` just over the line and `groups` to 91.9%, and costs slow pages. |
| Judge only keys that exist, or declare `trust_404` in the trial | Either eases the audit. `groups` would still miss, since the model misses 7.6% of those keys. |

The line stays as it was, and stays broken.

### The 257th key

The audit counts held fetches by looking for the keys' numbers, 700002 to 701601, anywhere in what a server sends to the database. A server with a replica also writes a heartbeat five times a second, which holds its clock in nanoseconds, as text.
From 107.0002 to 107.1601 s, that clock spells one of those numbers. The database's log has a later heartbeat of the server, which puts its clock at 106.6 to 107.4 s while the replies were held.

The bytes were not kept, so this is not proved. The check was left as it is. It should match whole numbers only.

## A misleading log

In the first `zone-values` on frozen code, a server restarted just as the service took a new epoch. It rightly doubted the feed for some seconds. But all six servers then logged an error that the feed "was found to omit changes", which it had not. That was not fixed.
