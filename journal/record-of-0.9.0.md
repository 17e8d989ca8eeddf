# A record of 0.9.0 under faults

The project's own checker and audit share their authors' blind spots. So this check shares no code with them. It was written and run by a model that did not write the product, from the brief and the manual alone. Its programs are not in this repository.

It checked 5.6 million answers in 13 runs. No value was wrong, no write was lost, and no value that a feed had named was served past 2 s. It found two ways to serve a dropped value. Both are fixed: [after a clean stop](bugs/clean-stop-skips-roll-call.md), and [after a pause](bugs/paused-server-serves-dropped-key.md).

## The promises, and how each was checked

| promise | check |
| --- | --- |
| A value is the backend's, for that exact key | Each value names its backend, key and version, and its checksum must be that of a write that had begun. "Not found" must match a deletion. |
| No value is served 2 s after a write replaced it | Counted back from the reply's arrival, or from the request if the reply was late. Each line of a stream has its own time. |
| A fresh read sees every acknowledged write | Counted from when the read was sent. |
| A drop acts at once on its server, and within 2 s on the others. With disks, it outlives a power cut of the fleet. | Checked for every confirmed drop, of a key or a group. The manual excepts a server that no chain of links joins to the dropper, so those reads are counted apart. |
| Only a kind's optional parts are left out, and the reply says which | Checked for each key, with the list in a Redis reply and `page` in an HTTP reply. |
| Caches hold no data of record | At the end, all 14,100 keys of the backends are compared with the last acknowledged writes. |
| Capacity holds | Targets and held bytes are summed from `INFO`, five times a second on each server. |
| Policies only go forward, across restarts too | From the same samples. An older policy before `ready`, on a replaced or damaged disk, is a known issue and is counted apart. |
| A server has one fetch of a key outstanding | The HTTP service records each fetch, and which server sent it. Overlaps just after the service was cut off are counted apart. |
| A lookup ends by its deadline | A reply over 2 s late at a running server fails the run, less any stall of the client. Other late replies are counted. |
| A disk that is old, swapped, damaged, hung or empty costs only hits | All the checks above, while such disks come back. |
| A fleet rolls up from 0.8.0 and back, with its files, policies and change tables | All the checks above, through three rolls. |

## The method

The fleet has six sidecars in three zones, two controllers, two relays, a secret and four kinds of page. Each server has a 10 MB cache and a 96 MB disk, under 40 to 50 MB of values.

| backend | source | how changes are told |
| --- | --- | --- |
| `pg` | PostgreSQL 15 | A change table |
| `my` | MariaDB 10.11 | The binary log, or 0.8.0's change table in an upgrade |
| `web` | HTTP | A feed with keys, groups and carried values |
| `told` | HTTP | Only by drops. Its feed answers, and names nothing. |
| `lone` | HTTP, with `feed: immutable` and `pool: false` | Only by drops |
| `ads` | HTTP, slow | No feed |

Clients send up to about 200 pages a second, with bursts and a moving hot set. They use the Redis protocol on pooled and shared connections, HTTP/1.1 and HTTP/2, all three spellings of values, streams and fresh reads. When a server returns, they ask it at once for the keys that were written last. Writers make up to about 90 writes a second. Everything is recorded on one monotonic clock, and checked afterwards.

A cut drops packets silently. Each disk is an ext4 image that also holds the saved policy. A power cut freezes the process, cuts its links, shuts its file system down with no flush, kills it, and deletes its shared memory. So unsynced writes are really lost.

| kind of run | faults |
| --- | --- |
| faults | Servers are killed, restarted, paused and cut off. A server, a zone and the fleet lose power. Old, swapped, damaged and empty disks come back. Meanwhile relays, controllers and databases are killed, paused and cut off. |
| orders | One fault inside another: a power cut during recovery, a hand-over or a cut; servers that return alone or in pairs; disks that hang or fail first; more drops than a server remembers; 100 s of random faults at all servers. |
| halves | Half the servers fail at once. |
| upgrade | From 0.8.0 to this release, back, and up again, one process at a time in a random order. The fleet file, saved policies and change tables are 0.8.0's. |

### The checker can fail

After each run, the checker plants twelve violations in the record, and must catch each. Two more runs planted a live fault: the writer recorded 2% of `told`'s drops as confirmed, and never sent them. Those runs failed as they should, with 58 stale answers at f4d43b50 and 83 at 2519b76b.

## Every run

All the processes shared four cores of a busy machine. `late` gives the replies past their deadline at running servers, and the most that one was late. Disk hits are a lower bound.

| run | kind, seed | commit | seconds | faults or rolls | answers | writes | confirmed drops | disk hits | late | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Two power cuts, 1 | 3d3c9a76 | 101 | 2 | 86,401 | 2,865 | 1,036 | 15,538 | 0.6%, 0.4 s | None |
| 2 | faults, 1 | 3d3c9a76 | 386 | 32 | 482,888 | 20,985 | 7,845 | 100,435 | 0.9%, 1.5 s | None |
| 3 | upgrade, 1 | 3d3c9a76 | 492 | 3 | 766,981 | 35,820 | 14,427 | | 0.2%, 1.8 s | None |
| 4 | orders, 1 | f4d43b50 | 497 | 14 | 382,184 | 15,581 | 4,869 | 61,744 | 2.0%, 2.1 s | None |
| 5 | orders, 2 | ee82d153 | 477 | 10 | 444,617 | 17,366 | 6,100 | 86,144 | 1.2%, 1.7 s | **1 dropped value, after a pause** |
| 6 | orders, 3 | ee82d153 | 473 | 7 | 369,971 | 14,723 | 4,647 | 59,656 | 1.3%, 2.2 s | **37 dropped values, after a clean stop** |
| 7 | halves of ten servers, 4 | 798cb1e6 | 441 | 11 | 403,662 | 22,289 | 7,962 | 73,690 | 0.7%, 1.7 s | **1 dropped value, after a pause; 2 double fetches** |
| 8 | orders with clean stops, 5 | 3ab74312 | 571 | 5 | 237,152 | 4,932 | 1,456 | 36,266 | 7.3%, 3.8 s | None |
| 9 | upgrade, with disks and kinds added and removed, 6 | 3ab74312 | 831 | 4 | 653,710 | 51,053 | 19,782 | 16,010 | 0.4%, 2.3 s | **2 double fetches** |
| 10 | halves and orders, ten servers, 7 | 2519b76b | 354 | 7 | 265,234 | 15,447 | 5,507 | 45,428 | 0.4%, 0.7 s | None |
| 11 | orders, with 16 MB disks and `lone` pooled, 8 | 2519b76b | 499 | 8 | 341,286 | 17,543 | 6,345 | 34,751 | 0.5%, 0.5 s | None |
| 12 | faults, 9 | 2519b76b | 440 | 32 | 510,036 | 22,110 | 8,127 | 104,784 | 0.6%, 1.7 s | None |
| 13 | upgrade, 10 | 2519b76b | 428 | 3 | 698,653 | 33,095 | 13,379 | | 4 replies, 41 ms | None |

2519b76b has the release's code. Runs 8 and 9 overlapped on the same four cores, and runs 10 and 11 overlapped the whole test suite. Run 7 and runs 9 to 13 had compressible JSON in two values of three.

The oldest replaced value that a feed covered was 1.80 s old. These were counted apart:

- 198 dropped values at servers that were cut off from the dropper. The last came 0.6 s after its cut healed.
- 23 samples of an older policy before `ready`, in run 4, on empty or damaged disks.
- 2 double fetches in run 12, just after a cut from the service had healed.

## What broke

**A server that stopped cleanly, and returned alone, served dropped values.** In run 6, the other five confirmed drops, and then stopped, crashed or lost power. The first server came back before them, and served its kept cache 30 s after those drops. A server that had crashed would have waited for its peers. [Now both wait](bugs/clean-stop-skips-roll-call.md). A reproduction with four servers gave the old value before the fix, and the new value after it and at 2519b76b. Runs 8, 10 and 11 repeat that order under load.

**A server that woke from a pause could serve a dropped value. That was [fixed](bugs/paused-server-serves-dropped-key.md) after these runs.** It answered before it has read the drops that it missed. Runs 5 and 7 each had one such answer, 6.5 s and 4.5 s after the drop, both of `lone`. It takes `feed: immutable` or a longer `max_staleness`, and was never seen with a feed and the 2 s bound. A reproduction sends the lookup during the pause. It shows the bug in two rounds of three at 2519b76b, and in one of three on 0.8.0. So runs 10 to 13 were only lucky to have none.

**Four double fetches were probably the rig's fault.** Each came while a second fleet shared the cores, and the service was seconds behind. In run 9, the server had hung up on one request of each pair, as it does when a fetch's lifetime ends. The promise assumes that a fetch reaches its backend within 250 ms. Run 7 did not record hang-ups, so its two are unproved.

**Replies were late.** Most came during faults that started JVMs on the four cores. That is a known issue of servers that are short of cores, and it means that these runs cannot vouch for deadlines. They show only that no lookup hung.

Two things cost only hits or time:

- A spot check can convict a feed of a write whose drop was confirmed a millisecond later. The feed did omit the write, so the verdict is true. But a backend that relies on drops is then often not believed.
- While some server is always down, `TB.DROP` can give `NOTDURABLE` for a long time: on and off for 130 s in run 8.

## Mistakes in the check

- In runs 1 to 3, spot checks could stop the fleet believing `told`'s feed, and did so for much of runs 2 and 3. That would hide a lost drop. From run 4, each of its values has a stamp, so a spot check proves nothing. `lone` has no stamp, and its feed was not believed for over half of run 12.
- The planting of violations crashed after run 1, and a stall of the client hid one planted violation after run 8. Both were mended, with no change to a rule. Run 8's record was checked again, and all twelve were caught.

## What it did not try

TLS, embedded caches and Spring, Kafka, Redis, gRPC, MySQL itself, replicas, a database's failover or restore, a full disk, one-way cuts and wrong clocks. Double fetches were checked only at the HTTP service. To fit on four cores, the JVMs ran with no warm-up, the quick compiler only and the serial collector.

## After the last fix

The fix for pauses came after all those runs, so its author ran the harder orders once more, at 8fc991f5 with seed 41. None of 259,501 answers was wrong or stale, and no write was lost.
**The run failed all the same.** One reply was over 2 s past its deadline, which the checker counts as hung. It took 2.3 s, as the fleet's JVMs started after a power cut. Another 4.5% were late. Other tests shared the four cores throughout, and the run was not repeated.
