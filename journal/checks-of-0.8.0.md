# The checks of 0.8.0

These ran on one virtual machine of 32 cores. Each had cores to itself, unless noted, but the rest of the machine was busy. The audit had seed 1, TLS and the warm-up.

No one commit had them all, since they take about two hours. After d0176ab9, the product changed only in three lines of the pool's stop, the Spring starter, the words that HTTP and gRPC batches excuse, and one grant of MySQL's.

## The mixed fleet

| build | run | faults | values judged | broken |
| --- | --- | --- | --- | --- |
| a0a0e3ba | `--parts mixed`, 8 cores | 218 | 35,192,070 | `CONTAINED` 70 |
| bae08017 | The same | 218 | 33,439,068 | `FRESH` 1,483, `CONTAINED` 137, `DEADLINE` 1, `HUB` 1 of 5 |
| 0cca2cec | `--parts faults,omissions` | 107 | 1,619,908 | `CONTAINED` 3 |

The second run's `FRESH` was the audit's mistake. It makes a feed omit changes, and excuses stale values until every server logs a verdict. It found such a line from 36 minutes earlier, when the service had lost its log, and so ended the excuse after 16 ms.
The true verdict came after 3 s, as in the other runs. All 16 printed cases were omitted writes; the rest were not printed. The check now waits for a new line. An independent, model-run review agreed with that cause, and found the check stricter.

Most of the printed `CONTAINED` cases came as the load began, or while five servers started at once. We have not shown that full cores caused them.

## The trials

Each had four cores. The Kafka trials ran at bae08017, and the rest at d0176ab9.

| trial | broken |
| --- | --- |
| `postgres`, `mariadb`, `postgres-primary`, `mysql-primary`, `values`, `zone-values`, `immutable`, `grpc`, `http-batches`, `redis-cluster`, `events`, `outbox`, `event-failover` | none |
| `mysql` | `CONTAINED` 7, as a replica crashed |
| `no-feed` | `CONTAINED` 32, as a replica froze |
| `mariadb-primary` | `CONTAINED` 7, as a server was cut off from the primary; `NO_SLACK` 1 |
| `longer-bound` | `CONTAINED` 1, likewise; `NO_SLACK` 1 |
| `debezium` | `CONTAINED` 3, likewise |
| `groups` | `HITS`, at 93.1%, as in 0.7.0; `DEADLINE` 1; `NO_SLACK` 5 |
| `zones` | `FLEET_FETCH`: 2.46 fetches for each new key, with no fault. A second run had 1.00, and `CONTAINED` 1. The cause is not known. |
| `event-values` | None at first. Then `FRESH` 1,790 and `NO_DATA_LOST` 504, once it was made stricter. |

[A fix](bugs/late-record-revives-restored-value.md) had left `event-values` with no carried values during its faults, so it now repeats those faults later. Its writers then republish records that a restore undid 389 s before, and the undone values come back.
That is the part of that bug which is still open. They were still served 52 s later, and no spot check had found them. The review suggested republishing only later writes, since a trial that always fails can hide other bugs. We did not ease the workload.

There were earlier runs too. At d698eff5, `mysql`, `longer-bound` and `event-values` kept every line, and `groups` broke `HITS`, `DEADLINE` 1 and `NO_SLACK` 15.
On two cores that other work shared, `mysql` broke `CONTAINED` 157 and 1,300 times, and `event-values` broke `CONTAINED` 6,474, `NO_SLACK` 173 and `DEADLINE` 39. None of those had a wrong value.

## Other fault runs

| build | run | result |
| --- | --- | --- |
| 4b0986f2 | `scripts/chaos 1 4`, on 8 cores | 56,776,166 reads and 943 faults. Seed 4 in zones had one page of 611 ms, and there was no other violation. |
| bae08017 | `--parts values,zone-values --upgrade-from` 0.7.0 | Every line was kept, over 5,092,297 values. |
| b74ab2a9 | An independent, model-run upgrade from 0.7.0 and back, with its fleet files, saved policies, and change tables in three databases | 328,230 reads and 16,812 writes. No write failed, and no policy went back. A server that had just started as 0.7.0 [served 2 dropped values](bugs/starting-server-takes-dropped-value.md). |
| b74ab2a9 | An independent, model-run record of clients' requests: six runs | 768,533 reads and 215 faults, with no violation. Its checker caught planted ones. Only one run judged failed or slightly late lookups, and none judged the allocator, Kafka, gRPC or Spring. |
| 59728822 | `./tailblame demo` in a fresh clone, on 2 cores | It exited with 0. |

## The scripts of the bugs that were known in 0.7.0

These scripts are not in the project. All 320 were started at bae08017, twelve at once on nine cores, and 303 found the product right. Twenty were mended copies, mostly with the settings that the upgrade asks for. So none tries Debezium's default.
Four had a second run on quieter cores, in which two more were right. These 15 still show their bugs:

| script | what it shows |
| --- | --- |
| `last-insert-id-becomes-zero` | What any trigger does. |
| `nginx-reload-fails-lookups` | 52 of 8,901 lookups failed. 0.7.0 passes this; it is [the cost of a fix](bugs/proxy-close-repeats-fetch.md). |
| `debezium-probes-grow-with-square-of-backends` | Kafka sent 5.9 MB/s, where the script allows 5. It had passed on full cores, with half the probes. |
| `slow-fetch-joined-late`, `slow-backend-inside-deadline-fails` | A third of lookups fail on a lone server, as in 0.7.0. |
| S5, S6 and S7 | Late pages when short of cores: 470, 229 and 5,692. The longest, embedded, took 17 s. |
| R2, R3, R4, R19, R20, `R21-fresh-waits-twice`, `new-relay-drops-others-slot` | Assumptions of the promises, known issues, and one withdrawn promise. |

An earlier pass of 294 scripts, mostly at a0a0e3ba, also showed S14. Five others failed there on full cores, and passed alone.

## What the fixes cost

`./tailblame bench scenarios/peak.yaml --warmup 100s --duration 15s` ran alternately with 0.7.0 and d0413863, on an otherwise idle machine of 32 cores. The host took cores away during the first pair. No run had a slow page or a violation.

| | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| Microseconds of processor time for each lookup | 17.8, 16.0, 16.0 | 16.6, 16.4, 16.9 |
| p50, in ms | 14.1, 12.4, 12.8 | 14.0, 10.0, 10.1 |
| p99, in ms | 31.2, 25.7, 27.1 | 30.0, 21.8, 22.3 |
| The whole run's processor seconds | 2,773, 2,378, 2,303 | 2,618, 2,495, 2,476 |
