# Did any old bug come back in 0.9.0?

Each bug that an independent, model-run test has found has a reproduction script, which shows it on real processes. The 339 scripts are not in the project.
They had not been run whole since 0.8.0, and the route of a miss, overload, crash recovery and Spring's caches have all changed since.

They ran on one virtual machine of 32 cores, whose other cores were busy. Each script could use four cores, and in the first pass up to fourteen scripts shared six. Most had a network namespace of their own.

## The first pass

329 scripts ran at 3d3c9a76. The ten that judge timing ran at bbb3a111, with fewer beside them. The 329 took 52 minutes and four hours of processor time. One after another they would take about five hours.

| first result | scripts | in the end |
| --- | --- | --- |
| Right | 313 | Three of them had first been told of kinds of page and the HTTP endpoint. |
| Could not run | 12 | All were right: ten once mended, and two after mistakes in how we ran them. |
| The bug shows | 14 | One was right once mended. The other 13 showed in 0.8.0 too. |

Our mistakes were a namespace for a script that downloads packages, and a folder of jars that two scripts with different needs shared.

## The scripts that were mended

No verdict's limit was changed.

| scripts | why | the change |
| --- | --- | --- |
| `bad-certificate-gets-host-blocked`, `stall-gets-host-blocked`, `view-replaced-during-backup-stays-stale`, `dns-outage-fails-verified-mysql`, `crashed-replica-times-lookups-out`, `negative-key-hides-unsigned-ids`, `overlong-key-scans-table`, `padded-key-is-never-named` | A MySQL user without `REPLICATION CLIENT` is now refused, as the upgrade steps say. | The user gets that grant. |
| `other-tables-partitions-stop-feed` | Its user lacked that grant too, and so its pass proved nothing: no page reached the database. | The same |
| `status-keeps-dead-budget` | It waits for a controller's budget after a surge, and none came in 30 s. A server's own price now meets a surge. | The backend loses half its workers under a steady load, which starts a budget. |
| `event-streams-raise-alarm` | It compiles the starter's sources without an optional dependency that they now name. | That dependency is there to compile, and still absent when the app runs. |
| `spring-stop-drops-handover` | Its loader has no version, and so [has nothing to hand over](bugs/spring-stop-drops-handover.md). | The loader gets a version. 242 of 1,000,000 keys were loaded again. |
| `optional-part-takes-the-cache`, `checkout-is-shed-before-crawlers` | They were written before a page could name its kind. | The fleet file has `pages`, and each command names its kind. |
| `default-client-misses-the-goal` | It was written before pages could be asked for over HTTP. | It uses Node's `fetch` with its defaults. So it no longer tries node-redis on one connection, which [still needs a pool](../docs/sidecar.md#clients). |

## The second pass, on the release's code

Time ran out after 269 of the 339 scripts had run at 2519b76b. They include every script of a bug that was open in 0.8.0, and every one that was mended or had not been right in the first pass.
In its last run, each of 255 was right, and 14 showed their bugs. Nine of the 255 were not right in their first run, as told below.
The other 70 ran only in the first pass, where all were right. They are mostly of the controller, the allocator, the connectors, the pool and the sidecar.

The first 156 ran beside the full CI, at the lowest priority. Seven that had been right failed there: `lost-dns-packet-fails-lookups`, `rejected-id-fails-other-pages`, S9, S14 and the three checks of pages. S9 lost 6,374 of 27,044 pages, and S14 3,088 of 4,000 connections.
All seven judge timing, and each was right in one more run, on four cores that only these scripts used.

Two more were not right at first, and were right in one more run:

- `relay-restart-during-connector-stop-drops-entries` reset the server's feed on full cores, so 100 of 100 unchanged keys were fetched again. That is one run of its three, and costs only hits. **Its cause was not found, so that bug may not be wholly fixed.**
- `term-during-start` found no cache to reattach. Another script had just started a server with the same id and fleet on that machine, and a start now deletes such a cache. That is the likely cause, but no log was kept to show it.

## The bugs that still show

All showed in 0.8.0 too. They are [known issues](../docs/known-issues.md), [assumptions of the promises](../docs/promises.md#what-freshness-assumes), and one withdrawn promise.

| script | first pass | 2519b76b |
| --- | --- | --- |
| `last-insert-id-becomes-zero` | The app got the id 0, as with any trigger. | The same |
| `nginx-reload-fails-lookups`, with no peer and behind a TCP balancer | 98 of 7,941 lookups failed. With no balancer, 0 of 9,429 did. | 261 of 1,419, beside the CI |
| `slow-fetch-joined-late` | 50 of 150 lookups failed. | 55 of 150 |
| `slow-backend-inside-deadline-fails` | 105 of 346 | 108 of 346 |
| S5: a sidecar shares its core with ten busy processes | 198 of 5,971 pages were late, the longest 987 ms. | 150 of 5,983, and 976 ms |
| S6: surges at ten servers on four cores, with 20 late pages allowed | None was late. | 29 were, the longest 693 ms. |
| S7: an embedded server on one core | 3,777 of 93,236 were late, the longest 13.0 s. | 7,446 of 94,881, and 13.6 s |
| R2, R3, R4, R19, R20, `R21-fresh-waits-twice`, `new-relay-drops-others-slot` | They show. | They show. |

S6 had six cores in all, where it should have twelve. `debezium-probes-grow-with-square-of-backends` was right in both passes, which does not close its bug: [on full cores it sends fewer probes](checks-of-0.8.0.md). S10 and S11 were right in both.

## Chaos

Each run had six cores and no TLS. No run had a wrong or stale value, or any violation but late pages. A page is late after 600 ms.

| build | run | checked reads | faults | late pages |
| --- | --- | --- | --- | --- |
| 3d3c9a76 | `scripts/chaos 1 1`, with reproduction scripts on the same cores | 12,258,888 | 277 | Pooled: 11, the longest 617 ms. In zones: 1,556, the longest 1,282 ms. |
| 2519b76b | `scripts/chaos 1 4` | 54,826,780 | 943 | Seed 1 pooled: 7, the longest 839 ms. Seed 1 in zones: 58, the longest 725 ms. The other ten runs had none. |

So the command fails in both. The full CI, which could use the same cores, was still running during seed 1 of the second, and ended during the next run. We have not shown that it caused those late pages, since seed 1 was not run alone.
The driver fell behind in eleven of the twelve runs. The longest that a replaced value was still served was 1,960 ms. 0.8.0 had one late page in its twelve runs, on eight cores.
