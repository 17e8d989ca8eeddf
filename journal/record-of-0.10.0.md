# A record of 0.10.0 under faults

This is a model-run test, by a model that did not write the product. Its checker shares no code with the project's own. It comes from earlier model-run tests, and was run here with new seeds. Its programs are not in this repository.

It judged 689,107 answers in eight runs with 304 faults, and 600,423 more in two rolls from 0.9.0 and back. No value was wrong, and no value that a feed had named was served past 2 s. **In one run, four confirmed drops were lost.** That bug is [open](bugs/cut-off-disk-confirms-alone.md), and 0.9.0 has it too. Only two of the eight runs had no finding at all, and both rolls failed their check of hits.

## The promises, and how each was checked

| promise | check |
| --- | --- |
| A value is the backend's, for that exact key | Every byte must be that of a write that had begun. "Not found" must match a deletion. |
| No value is served 2 s after a write replaced it | Counted back from the reply's arrival, or from the request if the reply was late. Under a longer bound, a key that the feed named must still end in 2 s. |
| A fresh read sees every acknowledged write | Counted from when the read was sent. |
| A drop acts at once on its server, and within 2 s on the others, and stays done | Most values hold the time of their fetch, so a lost drop shows even if the key was not written. Reads that the manual excepts are counted apart. |
| Only optional parts are left out, and replies are well formed | Checked for each key. |
| Capacity holds, and policies only go forward | From samples of each running sidecar. |
| A server has one fetch of a key outstanding, and at most `max_fetches` | The HTTP service records each fetch, and which server sent it. |
| A lookup ends by its deadline, and fails only near a fault | A reply over 0.1 s late is a finding. So is a failure over 5 s after every fault, or beside a fault of another process. |
| No process exits by itself, no honest feed is accused, and no secret or value is in a log or in plain on a disk | From the processes and their files. |

## The method

Each fleet has two to four servers in two or three zones, a secret, four kinds of page, and a 10 MB cache on each server. All but run 5 have disks. Clients use the Redis protocol, HTTP/1.1 and HTTP/2, and in run 5 the Java API. Drops go by `TB.DROP`, `invalidate`, a controller and the `drop` command. Everything is recorded on one monotonic clock, and judged afterwards.

Several lanes of faults run at once, so faults overlap. A cut drops packets, one way or both, or resets connections. A power cut is a kill with the loss of shared memory, so writes that the kernel had taken are not lost.

All the processes shared three cores of a busy machine. Except in run 7, the JVMs had no warm-up and only the quick compiler. So these runs cannot vouch for deadlines.

## Every run

| run, seed | commit | fleet, and its faults | faults | answers | writes | confirmed drops | findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 901 | f5401fe8 | Three servers. Kills, stops, pauses and power cuts of a server, a zone or the fleet; old and empty disks; cuts; lost controllers. | 68 | 103,729 | 16,695 | 5,872 | 1 older policy |
| 2, 902 | f5401fe8 | Four servers, TLS, a relay and Redis. Such faults, and also edits, and faults of the relay and the backends. | 38 | 107,080 | 19,274 | 3,715 | **15 dropped values** |
| 3, 903 | f5401fe8 | Three servers with no peers. Kills, pauses, power cuts and moves to another machine; cuts; a paused controller. | 42 | 60,479 | 1,666 | 1,334 | 5 older policies |
| 4, 904 | f5401fe8 | Two servers, TLS. PostgreSQL's change table and replication, MySQL's and MariaDB's binary logs, and Redis. Faults of servers, the relay and databases; cuts. | 35 | 36,570 | 11,663 | 1,555 | 21 needless failures, 3 late replies, 2 older policies |
| 5, 905 | f5401fe8 | Four servers with no disks, one of them embedded, racing on 12 keys of each backend. Faults of servers, the relay, the controller and services; cuts. | 31 | 133,592 | 13,813 | 10,326 | None |
| 6, 906 | f5401fe8 | Four servers, TLS. Storms of up to 40,000 drops; power cuts, pauses and moves of a server or the fleet; old disks. | 50 | 88,289 | 8,353 | 4,996 | 8 failures beside other faults, 1 late reply, 1 older policy |
| 7, 907 | f27e97bc | Two servers with real warm-ups. Kills, stops and power cuts, also of the fleet. | 7 | 48,303 | 12,443 | 2,973 | None |
| 8, 908 | f27e97bc | Four servers, TLS. Pauses of up to 13 s, kills and power cuts; cuts; lost controllers. | 33 | 111,065 | 14,482 | 5,520 | 1 older policy |

f27e97bc has two small fixes more than f5401fe8. Run 6 and the start of run 7 shared their cores with a build or other scripts, and so did the end of run 3.

The oldest replaced value that a feed covered was 1.87 s old. These were counted apart, as the manual excepts them:

- 236 dropped values at servers that were cut off from the dropper: 11, 167, 41 and 17, in runs 1, 2, 5 and 8.
- 2,426 values in run 3 that an app had dropped at another server. An app's drop does not leave a server with no peers. Drops by the operator held.

### The checker can fail

After each run, the checker must catch 16 violations that are planted in made-up records, and it always did. One more run, at f5401fe8 with seed 900, planted five live flaws: a feed that omits writes, a service that gives another key's value, one that gives old values, drops that are recorded but never sent, and too large a cache. It failed as it should, with 1,094 stale values, 25 wrong ones, 604 dropped ones, 35 old fresh reads, 646 samples over capacity and 49 accusations of the feed.

## What broke

**Four confirmed drops were lost, in run 2.** A server was cut off from all its peers, and answered `OK` from its own disk alone. Within 3 s it was killed, and it came back with an old disk and no memory. Its peers had never heard those drops. All four servers then gave the old values, 15 times, and up to 110 s later. The manual excepts a drop whose every hearer loses its cache, but here the loss of one machine was enough.

A script with three servers repeats that: each served 30 of 30 dropped values, at f5401fe8 and in 0.9.0. If the server returned with its disk, none was served. If the file had no `secret` or `disk_key`, all 30 were served even then. With no disks, the drop got `NOTDURABLE`.

**A policy went back ten times,** always on a server that had an old or empty state directory. Nine were before the server was ready. The other was on a server with no peers, in a run with cuts from the controller and pauses of it. This is [a known issue](bugs/known-R20.md).

**21 lookups failed with no fault near, in run 4.** All were sent within 0.7 s, about 6 s after the last fault ended, and they were spread over all five backends. Two replies of that moment were 0.14 s late. That fits a stall of the shared cores, but the clients recorded no stall of their own, and the cause is not proved.

**8 lookups timed out beside other processes' faults, in run 6.** A build or another fleet shared the cores throughout, and each lookup had a deadline of about 200 or 250 ms. The cause is not proved. In all, four replies were over 0.1 s late, and the latest by 0.23 s.

## The roll from 0.9.0 and back

Two controllers, two relays and three servers with disks, in two zones, are upgraded one at a time from packaged archives, and then rolled back, under load. They read PostgreSQL, MariaDB, MySQL and Redis. Two more backends are kept fresh only by drops: `frozen` by `TB.DROP`, and `shelf` by the `drop` command.

| roll | commit | seconds | answers | pages, and failed | writes | confirmed drops | wrong, stale or dropped values | policies that went back | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | f5401fe8 | Stopped after about 230 | Not counted | 2,405; 209 | Not counted | 899 | None reported | None reported | Not finished |
| 2 | f27e97bc | 341 | 303,491 | 8,848; 0 | 21,314 | 2,149 | 0 | 0 | **Failed: `shelf` did not hit** |
| 3 | f27e97bc | 340 | 296,932 | 8,617; 0 | 21,549 | 2,204 | 0 | 0 | **Failed: `shelf` did not hit** |

The tester spoiled roll 1, by running two other fleets on its three cores. Keys were unreadable while every process still ran 0.9.0. It was stopped with two of the three servers upgraded.

In rolls 2 and 3, no page failed, no drop was refused and no write failed. But spot checks found changes of `shelf` that nothing had named, so the fleet stopped believing its feed, and it made almost no hits. The script writes `shelf`'s keys first, and then starts the `drop` command, which takes a second or more. So a spot check in between is right, as in [the record of 0.9.0](record-of-0.9.0.md). That cause fits the logs' times, but no control was run. In both rolls, a server of 0.9.0 gave the first verdict, before any server was upgraded. Roll 3 repeated roll 2 unchanged.

So these rolls do not show that the `drop` command reaches servers of the other release, since `shelf`'s entries lasted under 2 s anyway. They do show that for `TB.DROP`.

## What it did not try

Fleets of over four servers, Spring, Kafka, gRPC, replicas, a database's failover or restore, a real loss of power, full or hung disks, wrong clocks, and two servers with one id. It judged no hit ratio or share, except for the rolls' check of hits. Double fetches were checked only at the HTTP service.

## Two earlier rolls

Another model-run test ran the same script before the last fixes, and both runs passed, with the `drop` command too.

| commit | answers | confirmed drops | wrong, stale or dropped values | failed pages |
| --- | --- | --- | --- | --- |
| 8ecfa064 | 325,307 | 2,667 | 0 | 2 of 10,141 |
| cba96792, with pauses and crashes | 537,982 | 4,786 | 0 | 19 of 17,541, on shared cores |
