# The audit

**Problem.** `bench`'s checker was written with knowledge of the engine, and runs against simulated backends over a
protocol of their own. Whatever was not thought of then, it cannot see. So a second check was written from the manual alone,
before reading any code. [docs/internals/audit.md](../docs/internals/audit.md) says what it does.

## Why not `up`

`up` was the easy start, but from outside it has no link to cut or tap, and its backends are the lab's. Starting `server`,
`controller` and `relay` from a fleet file tests what an operator runs, and an HTTP service inside the audit sees each
fetch on the same clock as the reads. That service was written from the protocol's page and worked first time.

A key is written about every 5 s. Faster looks harsher but is weaker: the next change would repair a missed one within the 2 s.

## What it found in 0.1.0

Killing, pausing and cutting gave no wrong or stale value in any run. The bugs below were in what an operator does on a calm
day, and came from following the manual step by step. Each fix was retried. The runs found one more.

| found | evidence | now |
| --- | --- | --- |
| Changing a backend's `source` one server at a time, as the manual advised, left wrong values for good. The edited server copied the old source's values from a peer, and its feed renewed them. | 13 of 40 keys, 15 s after both servers were edited. | 0 of 40. Servers pool only if their sources agree (a7d2659). |
| Likewise with a relay: a server with a new Redis `prefix` was renewed by the old prefix's feed. | The old value 5 s after a write. | The new value (adf39cf). |
| Any edit of a backend reopened it, so keys in flight were fetched again, and waiters failed with `NOBACKEND`. | Two fetches of one key, 3 tries of 3; 128 keys in flight under a cap of 64. | One fetch (aed7dc9). Edits are now one of the audit's faults. |
| The documented way to get debug logs made the HTTP library log a backend's token and values. | 42 MB of log in a minute. | None of either (aed7dc9). |
| The first HTTP lookup after `ready` loaded the client's classes. | 170 to 270 ms on an idle machine; past the deadline in 4 starts of 5 on a busy one. | 11 to 14 ms. |
| `status` refused the certificate that the manual's own command made. | | The command adds names. |
| A process that is paused when `up` gets `kill -9` stays behind, since it cannot notice. | | Unchanged. Ctrl-C does end it. |

Nothing varied the configuration *between* processes before, which is why no other test saw the first two.

## What it found in 0.2.0

The check was again extended from the manual alone: PostgreSQL, a backend with a queue, outages with no other fault in force, and
a surge that grows until pages are shed. The fixed surge had shed none in two runs of two. No run gave a wrong or stale value.

| found | evidence | now |
| --- | --- | --- |
| A fetch budget began *after* a short outage, at under one fetch in flight for the whole fleet, and failed lookups at a backend that answered in 1 ms. | First one lookup in 7.4 million, 60 ms past its excuse. With budgets in the record and Redis paused every 10 s, 25. After a first fix (3bc7ec6), 109 in one run: a pause of 2.5 s failed lookups for 6.4 s more. | None in the same seeds (c699a20). |
| A leader that could be heard but could not hear kept its claim until its links timed out. | Servers had the standby's policy after 5.06 to 5.09 s, in two runs. | Within 5 s in the same seeds (d63e582). |
| A server's first PostgreSQL lookup loaded the driver. | 120 to 162 ms alone, against 2 to 10 ms for the second; past the deadline on a cold fleet. | It is loaded at the start (717eb3d). |

The first of these hid for a long time because faults overlap: the next fault of the same backend usually excused the tail of the
last. One run after the first fix was clean, and proved nothing.

These are all the finished runs before c699a20, on virtual machines of 8 AMD EPYC cores. The audit grew meanwhile. Starred
runs paused Redis for 2.7 s about every 10 s, in place of its usual faults.

| product | runs that kept every line, as seed and pool | runs that did not |
| --- | --- | --- |
| 883c062 | 11 on | 11 off: `FEEDS_RETURN` 3 |
| 3cd7c63 to 449cc78 | 11 off, 13 on, 14 off, 16 on, 17 off, 19 off, 20 on, 24\* on, 25 off, 26 on | 18 on: `CONTAINED` 1. 18\* on: `CONTAINED` 25. 25 on: `CONTAINED` 8 (the driver). Upgrade 15 on: `CONTAINED` 95, `NOT_EARLY` 41. |
| 717eb3d | 18\* on, 24\* on | 27\* on: `CONTAINED` 2, `TAKEOVER` 4 |
| 35e6eb9 | 44 on | 18 on: `CONTAINED` 109. 43 on: `CONTAINED` 26. 41 off: `TAKEOVER` 3. 41 on: `CONTAINED` 22, `DEADLINE` 1. Upgrade 42 on: `CONTAINED` 824, `NOT_EARLY` 184, `DEADLINE` 10. |

Some of those have no fix.

- In seed 11, three servers fetched 6 to 9 of 50 hot keys again, where 5 are allowed. A dead feed would give 50, so they were
  probably evicted or never stored. The record now has `tailblame_expired_total` to tell the two apart, and it has not recurred.
- In seed 41 with pooling, the 22 lookups timed out together while the cores were full and the audit itself stalled for 138 ms.
  The late page came whole after 612 ms, during the volleys of large values.
- In both upgrades, every violation that was printed came at the start of the load, while all processes were still 0.1.0.

## What it found in 0.3.0

It found [two faults of the product](#e1e7acc-and-8f282f8) late, and two holes in itself before that.

| hole | evidence | now |
| --- | --- | --- |
| `ONE_QUERY` judged nothing, and the run still passed. The pile-up came after a quiet spell, and a source sends no query to a paused database over a connection that has lain idle. | 0 cases in 20 runs of 20. | Each server reads from the database just before the pause: 8 cases a run (d1b269f). |
| A service that takes 300 ms counted as down, since under load it fills `max_fetches`. That excused a real fault: with pooling, lookups timed out although it answered in time. The asker dropped the home's answer and began a fetch of its own, 200 ms in. | Found by following the README with a slow service. | The slowdowns have no other load, and excuse nothing. With seed 108 they failed 223 lookups at 3ce3edb, and none once it was mended (45737bf). |

These are the runs before e1e7acc, on virtual machines of 8 AMD EPYC cores. Only the one in bold broke a line.

| product | runs, as seed and pool | reads | faults |
| --- | --- | --- | --- |
| 3ce3edb | 18 on (200 s), 27 on (`--pause-redis`), 43, 54, 101, 103, 105 and 106 on, 102 and 104 off; 41, 51, 53, 90 and upgrade 52, each on and off; 107 on (10 s) | 247 million | 3,697 |
| 3ce3edb, held to 4 cores | 18 on (200 s), 41 on and off | 34 million | 654 |
| 3ce3edb, with the slowdowns | **108 on** (10 s) | 6 million | 71 |
| a474e11 | 108 on (10 s), 109 on, 111 on, upgrade 110 on | 37 million | 567 |
| 3ce3edb, `scripts/chaos` | 1 to 20; `chaos-overload.yaml` 1 to 5; 1 to 4 on 4 cores | 265 million | 4,506 |
| a474e11, `scripts/chaos` | 21 and 22 | 19 million | 328 |

The example's check, the twelve runs of events and `scripts/takeover 10` were clean at 3ce3edb too.

The three runs on 4 cores were clean at 3ce3edb, and two of them failed at e1e7acc. The machines differed: the same runs on 8 cores
kept 34 to 38% busy the first time, and 44 to 50% the second, with the pool off too. The two commits were not compared on one machine.

An earlier run of seed 90 had broken `FEEDS_RETURN`, with 7 of 50 keys fetched again where 5 are allowed. It was never explained, and did not recur.

### e1e7acc and 8f282f8

At e1e7acc, 20 runs on 8 cores broke no line, in 199 million reads under 3,910 faults: 18 on (200 s), 27 on (`--pause-redis`), 43, 54, 201, 203, 205 and
206 on, 202 and 204 off; 41, 51, 53, 90 and upgrade 52, each on and off. `scripts/chaos 1 20` had no violation in 188 million reads under 3,158 faults,
and its longest page took 511 ms.

Three more runs, on 4 cores, judged 22 million reads under 655 faults, and none was wrong or stale. Seed 41 off was clean. Seed 18 on broke `DEADLINE` 3 times and
`CONTAINED` twice, and 41 on broke them 12 and 5 times. The late pages that were printed came in a volley of large values and took up to 0.68 s, and one
lookup timed out early then. Three lookups timed out on a cold fleet. Three waited 0.38 s for a home that was cut off, which led to
[8f282f8](pool.md). The same two seeds had more violations after that fix, on other machines that judged a quarter to a third fewer reads.
The two commits were not compared on one machine.

There were two findings at 8f282f8. The second was [explained later](#what-it-found-in-040).

- **`STANDS_BY`, seed 303 off.** controller-1 was unheard from 32.1 to 38.1 s, server-2 was dead, and server-0 was cut from both controllers until 34.6 s.
  controller-0 led from 34.2 s. controller-1 stood by at 34.5 s, led again at 34.8 s, and stood by at 38.4 s, when server-3 had its policy 18.
  A guess: server-0's first report after its cut did not yet name the new leader, and tipped the count.
  6ca19aa [mends it](controllers.md#a-leader-that-can-hear-but-is-not-heard), and the seed was then clean.
- **`FEEDS_RETURN`, seed 41 on, 4 cores.** Of 50 keys on a direct Redis feed, 23 hit and 19 had expired, so eviction does not explain this one.
  The line counts only the server's own fetches, here 6. With pooling it overlooks misses that a peer answers.

### The results of 0.3.0

The first and last tables are at 8f282f8, each run on a virtual machine of 8 AMD EPYC cores. An upgrade is from 0.2.0 (947764d).

| seed | pool | other | cores busy | faults | reads judged | failed lookups | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | on | `--seconds 200` | 47% | 305 | 10,149,050 | 639,028 | none |
| 27 | on | `--pause-redis` | 52% | 211 | 7,398,993 | 459,515 | none |
| 41 | on | | 49% | 204 | 8,890,448 | 409,584 | none |
| 52 | on | upgrade | 54% | 71 | 11,743,315 | 372,737 | none |
| 53 | on | | 54% | 202 | 7,665,531 | 557,431 | none |
| 301 | on | | 57% | 191 | 6,625,521 | 404,162 | none |
| 302 | on | | 55% | 188 | 7,063,030 | 554,301 | none |
| 303 | off | | 47% | 199 | 9,798,172 | 339,303 | `STANDS_BY`: 1 |

None of the five promises was broken, in 69 million reads under 1,571 faults. Every run paced a backend and shed pages, and no
server took over 1,351 MB. `NO_REFRESH` had cases in 2 runs. Every other line had some in each run; three of them need the pool on.

That one violation was a controller that no server heard taking the lead for a moment, which 6ca19aa [mends](controllers.md#a-leader-that-can-hear-but-is-not-heard).
At 6ca19aa, the last change to the product, no line was broken. These are all its runs, made side by side on 8 cores each of one 32-core machine:

| seed | pool | faults | reads judged | failed lookups | violations |
| --- | --- | --- | --- | --- | --- |
| 41 | on | 201 | 7,937,170 | 534,982 | none |
| 303 | off | 199 | 10,061,477 | 533,526 | none |
| 401 | on | 201 | 7,652,210 | 368,143 | none |
| 402 | off | 194 | 10,316,666 | 594,499 | none |

Missed: with half the cores that the audit needs, both runs had failed lookups, and one had late pages. These ran under `taskset -c 0-3`. No read was wrong or stale.

| seed | pool | cores busy | faults | reads judged | violations |
| --- | --- | --- | --- | --- | --- |
| 18, `--seconds 200` | on | 79% | 261 | 4,821,228 | `CONTAINED`: 39 |
| 41 | on | 74% | 174 | 4,618,381 | `DEADLINE`: 21, `CONTAINED`: 17, `FEEDS_RETURN`: 1 |

- The late pages that were printed came in the surge or in a volley of large values, and took up to 0.61 s in the volley and 0.63 s in the surge.
  Seven pages of other backends had timeouts in that volley.
- Twelve pages had lookups that timed out or were shed within 4.2 s of each other, as the load began on a cold fleet. The last three were on a
  stalling server, while another server was cut off from its peers one way.
- Two pages timed out at PostgreSQL, while another server was paused and a DDL statement ran. The cause was not known then.
- After the faults, one server found 19 of a Redis backend's 50 hot keys expired, and fetched 6 where 5 are allowed. The cause was not known then.

At e1e7acc, seed 41 on 4 cores also had lookups wait 0.38 s for a home that was cut off during its fetch. A server whose timers run late
cannot tell that a peer is silent, so it sat out two waits of 200 ms. Since 8f282f8 the second is half as long if nothing replies. These runs
neither confirm nor refute that mend: the failure was seen only once, and a stalling server may fail a lookup from 250 ms on.

## What it found in 0.4.0

The promises were listed again, and five holes in the audit were closed. Two of them had hidden faults of the product.

| hole | now | what that showed |
| --- | --- | --- |
| `FEEDS_RETURN` counted only a server's own fetches, so a miss that a peer answered passed. | It also counts expired entries, lost hits and the peers' fetches. So does `ENTRIES_KEPT`. | Copies from Redis were [never renewed](redis-feed.md#copies-that-were-never-renewed). With a direct feed, 11 to 37 of 50 had expired in 24 cases of 24. After 1690ca3, none had in 300 cases of all backends. |
| Nothing ran under TLS. | `--tls`, and `ENCRYPTED`. | The surge's 500 handshakes [held up pages](deadlines.md#a-crowd-of-tls-clients) on open connections, for up to 1.4 s. After c8b7a77 the same three seeds had no late page. |
| Nothing changed the secret, or came with a wrong one. | `RELINKED` and `ADMITTED`. | Nothing. |
| The feeds were judged only after the blackout, whose restarts would mend one that never came back. | They are judged before it too. | Nothing more. |
| The DDL took no lock that stops a read. | It takes one. | Nothing. It seldom meets a server that is paused in a query, which was [found otherwise](postgres-feed.md#locks-that-a-stalled-process-kept). |

The two findings on 4 cores that 0.3.0 left open did not recur in their seeds, though a seed does not fix the timing.

- The 19 expired keys are the first row above. Why 6 of that server's misses went to Redis and not to their homes is not known.
- The two timeouts at PostgreSQL were not due to the DDL, which began 0.35 s after them. A restarted controller had revived a lapsed
  fetch budget of 0.88 for that backend, which 6915257 mends. That the budget held those two pages is likely, but the record cannot prove it.

To try the new lines, one run left out the first step of the change of secret, and kept the old secret in the last. It broke `RELINKED` 27 times and `ADMITTED`
22 times. It had no TLS, and each of its 20 links from a server showed text that `ENCRYPTED` looks for.

The part of `ADMITTED` that denies a stranger a peer's values did not break in that run, though it should have. The homes were probably cold, as below.
The mistake was not planted again, so that part has never been seen to fail. `ENCRYPTED` has failed only in a unit test.

One thing is now judged less harshly. An error reply while connecting used to end the audit. It now counts as a lost page, which is excused while that server is down.

These are all the runs before f72281b, on virtual machines of 8 AMD EPYC cores. The audit changed meanwhile.

| product | runs that kept every line | runs that did not |
| --- | --- | --- |
| a5be596 | 502 off | 501 on and upgrade 505 on: `FEEDS_RETURN` 10 and `ADMITTED` 1 each. 506 on, with the planted mistakes: also `FEEDS_RETURN` 11. |
| a5be596, `--tls` | | 504 off: `DEADLINE` 111. 507 on (20 s): `DEADLINE` 131, `FEEDS_RETURN` 10. |
| 557c467 | 501 on, 502 off, 508 on, upgrade 505 on | 503 on, `--tls`: `DEADLINE` 90. |
| c8b7a77, `--tls` | 503 on, 504 off, 507 on (20 s) | |

- The two `ADMITTED` were the audit's mistake. The newcomer had no peer hit, but it asked for keys that a new epoch had just taken from their homes. The members now read them first.
- Three more `--tls` runs at a5be596 gave no verdict. The machines of 503 on and 504 off were shut down before they had finished, and a second 503 on
  was stopped at 20 minutes, while it was judging. The judge now searches a key's writes by halves.
- Up to 4 of 50 keys stopped hitting with none expired or fetched, where 5 are allowed. They were probably evicted.

## The results of 0.2.0

All are at c699a20, on virtual machines of 8 AMD EPYC cores. The audit kept those 66 to 75% busy, against 28 to 53% of the ones used for 0.3.0,
so the two sets do not compare. An upgrade is from 0.1.0.

| seed | pool | other | cores busy | faults | reads judged | failed lookups | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | on | `--seconds 200` | 74% | 262 | 7,390,295 | 630,333 | `CONTAINED`: 5 |
| 27 | on | more pauses of Redis | 69% | 178 | 6,901,310 | 447,214 | none |
| 41 | on | | 75% | 160 | 6,143,520 | 468,415 | `CONTAINED`: 2 |
| 41 | off | | 70% | 163 | 7,610,024 | 432,674 | none |
| 41 | off | again, with the audit of 5190a9b | 70% | 166 | 8,325,479 | 548,871 | `CONTAINED`: 86 |
| 43 | on | | 75% | 161 | 5,058,709 | 485,549 | none |
| 51 | on | | 69% | 176 | 7,181,825 | 584,425 | none |
| 51 | off | | 66% | 178 | 8,550,544 | 476,076 | none |
| 52 | on | upgrade | 74% | 38 | 9,432,291 | 248,669 | `NOT_EARLY`: 291, `CONTAINED`: 557 |
| 52 | off | upgrade | 71% | 38 | 11,584,317 | 405,962 | `DEADLINE`: 7, `NOT_EARLY`: 455, `CONTAINED`: 669 |
| 53 | on | | 73% | 167 | 5,714,225 | 428,318 | none |
| 53 | off | | 72% | 170 | 7,867,755 | 493,606 | none |
| 54 | on | | 72% | 160 | 5,667,894 | 564,916 | none |

None of the 97 million reads was wrong or stale.

| run | what happened |
| --- | --- |
| 18 | Five lookups timed out after 0.3 s, as the load began on a cold fleet. The cores were full, and the error said that the server [was stalling](../docs/overload.md#an-overloaded-server). |
| 41 on | Two lookups of one page did the same during the faults, again with the cores full. |
| 41 off, again | One server shed pages for 86 lookups, as the load began on a cold fleet and filled the cores. |
| Upgrades | Every violation that was printed came from a 0.1.0 server that had just started. That release does not say when a timeout is early, and it misses deadlines while it is cold. |

`bench --chaos` gave these.

| pooling off and on | `scripts/chaos 1 20` | `chaos-overload.yaml`, seeds 1 to 5 | `taskset -c 0-3 scripts/chaos 1 4` |
| --- | --- | --- | --- |
| runs, and cores for each | 40, 8 | 10, 8 | 8, 4 |
| checked reads | 188 million | 38 million | 37 million |
| faults | 3,158 | 750 | 598 |
| `past_deadline` | 0 | 0 | 51 pages, in 3 runs |
| the other five violations | 0 | 0 | 0 |
| the longest page, with a deadline of 500 ms | 547 ms | 521 ms | 689 ms |
| the longest that a replaced value was still served | 1,951 ms | 1,944 ms | 1,973 ms |

The last column's runs kept 3 to 3.6 of their 4 cores busy, and the driver fell behind in all of them. Seven more pooled runs of those seeds
on 4 cores had 345 late pages, in 4 runs, and the longest took 857 ms.

## Tried by hand

These were each tried once, as a user would, before release 0.1.0.

| page | promises |
| --- | --- |
| [Sidecar](../docs/sidecar.md) | The limits on keys, values, replies, requests, connections and time to `AUTH`, each refused cleanly; malformed frames; writes refused; nothing before `AUTH`. |
| [Backends](../docs/backends.md) | HTTP statuses, cut-short bodies and the escaping of keys; Redis flushes, swaps, renames, expiry and killed connections; a dead backend does not stop a start. |
| [Operations](../docs/operations.md) | Edits of the file, also part-way through a roll-out; `pin` and `observe_only`; `SIGTERM` answers what it has received; which paths need the secret; debug logs. |
| [Cluster](../docs/cluster.md) | A saved policy that is kept, damaged or cannot be written. |
| [Security](../docs/security.md) | No port off loopback without a secret; TLS on every port. |
| [`up`](../docs/internals/bench.md) | No process is left after Ctrl-C or `kill -9`. |

## Runs before 0.1.0

Each had 120 s of faults, at d071004's audit and 0696a3d's product, on an otherwise idle virtual machine with 8 cores of an
AMD EPYC, and Java 17. No run broke any line but the two shown.

| seed | pool | readers | cores busy | faults | reads judged | `DEADLINE` | `CONTAINED` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | off | 10 | 67% | 127 | 5.5 M | 0 | 0 |
| 5 | off | 10 | 63% | 126 | 5.5 M | 0 | 0 |
| 3 | off | 3 | 52% | 128 | 1.7 M | 0 | 0 |
| 4 | off | 3 | 55% | 133 | 1.7 M | 0 | 0 |
| 3 | on | 10 | 84% | 113 | 3.1 M | 0 | 11 |
| 5 | on | 10 | 91% | 102 | 2.1 M | 4 | 6,406 |
| 3 | on | 3 | 79% | 119 | 1.2 M | 0 | 0 |
| 4 | on | 3 | 81% | 121 | 1.1 M | 0 | 0 |

- **Seed 5 showed a real fault.** With both relays dead, an HTTP service began a new epoch. Its answers no longer covered the
  position that servers had last heard, so its lookups failed while the relays stayed away. No answer was wrong, but a dead
  relay should cost only hits. This has since been mended (7dad04a): such answers are served on their own lease, and never renewed.
- The other samples were timeouts, and pages of up to 670 ms, in the first 3 s of load on a cold fleet, with the cores full.
  That looks like starvation, but it was not proved.
- `--readers` was added after the runs below, for machines too small for the full load. The default did not change.

Seven earlier runs gave no wrong or stale value either. Six of them broke `DEADLINE` (1 to 96 pages) and five `CONTAINED`
(16 to 722 lookups). Five were on a machine with more work than cores. In the other two the audit itself stalled for
0.4 and 0.7 s; since it takes its heap at the start, it has stalled for 32 ms at most.

An earlier `examples/three-backends/run check 2`, on a busy shared machine, checked 1.47 million reads against 14,481 writes.
None was wrong or stale, the oldest had been replaced 1.48 s before, 2% of lookups failed, and every feed was current within
a second of the end of each fault.

## The repeat for 0.1.0

The check was run unchanged at c7c18d2, with seeds 3 to 5 and pooling on and off, on 32 shared cores. None of 29.8 million reads was
wrong or stale. Two runs of the six failed, and neither was repeated.

- Seed 5 with pooling, which had given 6,406 `CONTAINED` violations, gave none. The machine had 32 cores rather than 8, so
  the mend is not the only difference.
- Seed 4 with pooling failed four lookups of one page, 7.0 s into the run and 1.6 s before the first fault. The error named a
  500 ms deadline but came after 333 ms. The usual margin is 50 ms, so the rest is probably the loop's lag, which 2d3343d takes
  out of each deadline. That trades late pages for early failures when the cores are full, and the message does not say so.
- Seed 5 without pooling lost one page to a closed connection. `readOwnWrites` holds a connection to each server and picks one
  at random, so one can lie unused from before a kill until after the restart, and the judge excuses only pages that overlap
  the fault. That fits, since the restarted process lived on, but the record does not say when the connection was opened. A
  client now dials again once its server has been replaced.

## The audit's own mistakes

- It named each process in an HTTP header, and gave each relay its own proxy to Redis. Once sources had to agree, that would
  have turned pooling off and still passed. `POOLED` now fails a run in which no value crossed a peer link.
- Its ports began at 20,000, inside some machines' ephemeral range. Six runs there ended early: a server found its port taken,
  or a client got a reply that Jedis could not read, as when a socket dials itself.

## Changed tests

Four tests were replaced by their authors, and were checked afterwards, with the code open.

| change | verdict |
| --- | --- |
| A Redis reply that overtakes an invalidation (14f1df4) | Stricter. With the round's second request deleted, the old test passed 20 times of 20, and the new one failed 20 of 20. |
| An expiry that Redis never announces (7bb4572) | At least as strict: the same last assertion, and it fails with expiries ignored. |
| A page is late only if the client looked and found nothing (d82c1dd) | Sound but looser: it forgives up to 4 ms, and any stall of the driver. `bench` now reports such pages (a844d0a). The audit forgives none. |
| A server's excuse lasts until its backlog is answered (495d667) | Looser: a page sent in that time, at most one deadline long, is excused however late it ends. The audit keeps the first rule. |

## What it found in 0.5.0

Half the servers are now embedded in an app, and there are parts for deploys, hubs and a feed that omits changes. The app answers in
the Redis protocol, so that one client and one judge serve both kinds. A hub is found from outside, as the busiest peer port.

| fault | found by | fix |
| --- | --- | --- |
| A server whose feed had been silent for over 4 s handed over a changed value, which was then renewed for good. An age is cut to 4 s on arrival, and between two Redis epochs only times are compared. | Reading, then a test | A pull gets only entries within their lease. |
| While an embedded server closed, a drop did nothing and its entry was still a hit. | `DROP`, 3 of 30,108 | A kept partition finds nothing. |
| Replacing four servers in turn lost 15 to 19 of the 50 hottest keys. A next home that had a copy kept it as a copy, and a handover passes copies over. | `HANDED_OVER` | A hinted copy is pulled again, as a home entry. |
| The 1,024th hint for a peer overwrote the reply that was being written. | Reading, then a test | Hints have their own frame. |
| Growing from 3 servers to 30 at once lost 742 of 2,000 keys, whose eight best servers were all new. | Reading, then a test | Placement looks further. |

Two lines changed. `POOLED` in an upgrade is now judged among servers of one release, since releases no longer pool together. A deploy was
first judged by every server's own hits, and failed: one peer lost 15 and 13 of 50 hot copies, probably pushed out by what it was handed, at
no cost in fetches. It is now judged by the restarted server's hits and the cell's fetches.

These ran on 32 cores that other work kept at a load of 80 to 220, with two or three readers a server, so they say little about deadlines. No
value was wrong or stale in any.

| seed | parts | load at the end | lines broken |
| --- | --- | --- | --- |
| 1 | deploys, omissions | 77 | `HANDED_OVER` 3 |
| 2 | faults, deploys | 178 | `ENTRIES_KEPT` 2; one 15 MB value timed out (`NO_DATA_LOST`, `CONTAINED`) |
| 3 | hubs | 103 | `HUB` 3 of 5 |
| 4 | upgrade from 0.4.0 | 164 | none |
| 5 | episodes | 93 | `DROP` 3; `CONTAINED` 6, under a fetch budget that outlasted its jam |
| 6 | faults, deploys, omissions | 133 | `CONTAINED` 1,707, `DEADLINE` 20, `NO_DATA_LOST` 13 (those shown were large values that timed out), `NOT_EARLY` 1 |
| 7 | hubs | 219 | `HUB` 4 of 5, `CONTAINED` 430, `DEADLINE` 18 |
| 8 | episodes, TLS | 222 | Could not run: a sidecar took over 60 s to start. |
| 9 | hubs | 222 | The same. |
| 10 | faults, no pool | 199 | `CONTAINED` 726, `DEADLINE` 1 |
| 11 | hubs | 85 | none. A hub was in use before all five faults. |

A feed that omitted every change was caught by all four servers in 6.0 and 3.8 s. No honest feed was accused.

### The repeat for 0.5.0

Someone who wrote none of the code repeated the audit at bbd1732. Runs went three at a time, each held to its own 8 of 32 Xeon cores. Other work
shared those cores, and the load includes the runs themselves. These are all of them. **No value was wrong or stale, and nothing leaked**, in 49 million
reads under 513 faults. `FEEDS_RETURN`, `ENTRIES_KEPT` and `MEMORY` were kept in every case. Six runs of nine broke some other line.

| seed | parts | mean load | faults | reads judged | lines broken |
| --- | --- | --- | --- | --- | --- |
| 11 | faults, deploys, omissions | 92 | 109 | 1,344,569 | `CONTAINED` 298, `DEADLINE` 20, `HANDED_OVER` 1 |
| 12 | hubs | 104 | 10 | 2,813,298 | `CONTAINED` 1,402, `DEADLINE` 51, `HUB` 2, `NOT_EARLY` 1 |
| 13 | episodes | 76 | 81 | 14,130,146 | `CONTAINED` 319, `DEADLINE` 47, `ONE_QUERY` 1 |
| 14 | upgrade from 0.4.0 | 51 | 14 | 7,101,524 | none |
| 15 | faults, no pool | 47 | 49 | 1,614,573 | none |
| 13 | episodes, TLS | 47 | 81 | 14,320,665 | `CONTAINED` 4 |
| 11 | faults for 30 s, deploys | 64 | 57 | 1,291,099 | none |
| 12 | hubs | 41 | 10 | 3,503,089 | `CONTAINED` 59 |
| 11 | faults | 47 | 102 | 2,496,998 | `CONTAINED` 90 |

`scripts/chaos 1 4` checked 38 million reads under 632 faults. Three runs of eight had late pages (15, 18 and 6, up to 0.71 s) and no other violation.

- **A large answer was awaited on a cut link.** In the second run of `hubs`, 15 pages timed out, each on a value of about 100 KB. Their home's incoming links were cut.
  Asks and pings still reached it through the hub, so it seemed well, but large answers go direct. The mend is to send a repeated ask direct. With it,
  one more run (3,292,097 reads) failed no page in the cut, and broke `CONTAINED` 12 times at its cold start.
- **A cold fleet fails lookups in its first second of full load.** That was so in every run of `hubs` and both long runs of `faults`, even on a quiet machine.
- The other late pages and failures that were printed came mostly while the machine was fullest and servers were starting. That is an association, not a proof.
  So is the guess that `HUB` broke because slow probes spread the cell over several hubs, as they are meant to.
- **A deploy in place evicts the peers' hottest copies.** In 14 cases of 48, a peer lost 8 to 23 of its 50 hits; once, 10 evictions cost 10 hits. So the deploy
  check as first written would still fail. `HANDED_OVER` broke when such a loss of 26 came with 8 fetches, where 5 are allowed. Why those homes lacked them is not known.
- `ONE_QUERY` counted a third query that PostgreSQL's log puts 367 ms after the other two, so they were not outstanding together. It was probably a spot check.

### A short second repeat for 0.5.0

This was at cdb02de, by someone who wrote none of the code, with time for one shortened run. **`hubs`, `omissions`, `episodes`, the upgrade
from 0.4.0 and `bench --chaos` were not repeated**, so it says nothing of ticks in a hub or of spot checks by message.

`scripts/audit --seed 71 --parts faults,deploys --seconds 30` ran on 12 shared Xeon cores of 32, at a load of 17 to 30. It judged 1,657,642 reads under
59 faults. No value was wrong or stale, and `DEADLINE` and `CONTAINED` were kept. **Two lines were broken, and the causes were not established:**

- `ENTRIES_KEPT`, 7 cases of 16. After a rolling deploy in place, 24 to 44 of 50 hot keys hit. Four cases cost no fetch, and the others 1, 2 and 16.
- `HANDED_OVER`, 1 case of 12. After every server was replaced, one fetched 13 of 50 hot keys, of which it had held 35.

The rest came from reading the new code and the changed tests:

- **`Page.ready` leaked pages at that commit.** If its future went unused, the page was closed, and a lookup was then joined, the sweeper kept the page
  for good: 499 of 500, against none without `ready`. That future had no time by which to hand it over. Given its last lookup's time, none was kept.
- By reading only: if a deferred task throws, `Ticker` never ends another turn, and the router's writes wait for good. No such throw is known.
- The audit's deploy check is again the strict one: a whole rolling deploy, with every server judged by its hits.
- `FleetStatusTest`'s outage case is looser: a healthy share is now held to the larger of its twin's and its own earlier one. It has one more case.
- `SpotCheckTest` is as strict as in 0.4.0, but looser than its new cases were at first. A quiet cell may make 30 checks in 600 s, not 20, and 20 servers
  may make 9 in a second, not 5. The verdict on peers' copies is no longer tried with no misses; a new case covers a cell that always hits.
- Also looser: `AppCodeCasesTest` has 60 s, not 30, and the replay's first page is no longer counted, but only shown not to fail.

### The third repeat for 0.5.0

Someone who wrote none of the code repeated the checks at 4544c9b, with new seeds. Runs went three at a time, each held to its own 10 of 32 virtual
AMD EPYC cores. These are all of them. **No value was wrong or stale**, in 56 million reads under 661 faults, and no page was late.
Three audits of six broke another line. TLS was not repeated.

| seed | parts | faults | reads judged | lines broken |
| --- | --- | --- | --- | --- |
| 9101 | faults, deploys | 152 | 2,682,380 | `ENTRIES_KEPT` 3 of 16 |
| 9102 | hubs | 10 | 3,722,448 | `CONTAINED` 22 |
| 9103 | upgrade from 0.4.0 | 14 | 15,235,253 | none |
| 9104 | episodes | 81 | 13,457,678 | `ONE_QUERY` 1 of 8 |
| 9105 | omissions | 1 | 166,522 | none |
| 9106 | faults for 60 s, no pool | 72 | 2,515,227 | none |
| 9107 | `scripts/chaos`, pool off; on | 86; 94 | 4,666,028; 4,753,494 | none |
| 9108 | `scripts/chaos`, pool off; on | 81; 70 | 4,274,623; 4,637,551 | none |
| | `demo` | | 476,610 | none |
| 9109 | a changed audit that only pauses Redis, to explain 9104 | 16 | 114,209 | `ONE_QUERY` 5 of 64 |

- **`ENTRIES_KEPT`.** After the deploy in place, three servers hit 34, 37 and 42 of one backend's 50 hot keys, where 45 are needed. That cost 3, 1 and 2 fetches,
  and nothing had expired, so peers answered the rest. It fits the eviction of [hot copies](spares.md#hot-copies), which is then only partly mended.
- **`CONTAINED`.** Seven pages on one server timed out at about 19 s, 2 s after five JVMs started on its cores, with over 100 threads ready to run on the machine. The hub's five faults broke nothing.
- **`ONE_QUERY` counts spot checks.** It allows two queries of a key, but counts until 3.5 s after the database wakes. Seed 9109 also counted 60 ms after, and no key then had more than two.
  Each of its five third queries came later, as a server's count of spot checks rose. Seed 9104 kept no such record, but is probably the same.

**Since fetched values go direct, a cut link costs more.** If a home's direct link is silently cut while the hub still reaches it, its replies and pongs arrive but its fetched
values do not. The asker waits two fifths of the deadline before it tries again. Only values over 16 KB had that risk before. No audit showed it, so it was tried on eleven engines
with a hub, 100-byte values, a 500 ms deadline and a cut of 6 s, once each:

| of 1,300 pages that all miss | before 189efae | 4544c9b |
| --- | --- | --- |
| A backend of 5 ms: pages over 155 ms | none; the longest took 25 ms | 149; the longest took 238 ms |
| A backend of 280 ms: failed pages | none | 114 |

With the slow backend, both builds also failed about 60 pages while they warmed up, which was not looked into. The rest came from reading:

- A fetched value that overtakes its reply cannot be wrong, stale or awaited for ever. It is matched by its ask and its place, and its evidence counts from when the ask was sent.
- Nothing was found in the hub's fixed tick, or in the mend of `Page.ready`.
- A rehearsal logs only a failure of I/O. Any other exception stops the server from opening, though none is known.
- The audit's upgrade now sets `fleet` as it upgrades each process. No check or limit changed, and the step is the changelog's, since each process there lists the controllers by
  its own links. But no run now upgrades a fleet that stays unnamed, as one with a single file would.

### The last repeat for 0.5.0

Two changes followed, so someone who wrote neither read them, and judged new runs at e09d6dd, made in the same way. These are all of them.
**The five promises held**, in 45 million reads under 415 faults. One audit of four broke another line.

| seed | parts | faults | reads judged | lines broken |
| --- | --- | --- | --- | --- |
| 9201 | episodes, with TLS | 81 | 14,272,073 | none |
| 9202 | hubs | 10 | 3,954,120 | none |
| 9203 | faults, deploys | 151 | 2,168,057 | `ENTRIES_KEPT` 4 of 16 |
| 9204 | `scripts/chaos`, pool off; on | 76; 83 | 4,674,356; 4,779,237 | none |
| 9205 | upgrade from 0.4.0 | 14 | 15,406,798 | none |

After the deploy in place, three servers hit 34, 40 and 39 of one backend's 50 hot keys, and one hit 42 of another's, where 45 are needed. Nothing was fetched or had
expired, so peers answered the rest. It looks like the loss of [hot copies](spares.md#hot-copies) again, which is not mended. Every line had cases in this repeat or the third, `FEED_CAUGHT` only in the third.

**Pings now go direct (92acedd), which harms no promise.** Its author repeated the trial of a cut link, once each: slow pages fell from 149 to 11, and failed pages from 114 to 15, of 1,300. The rest came from reading:

- A silent hub is still found by the asks that it leaves unacknowledged. A direct pong can delay that from one patience (8 to 60 ms) to three.
- The opposite cut now costs more. If only the link between the hub and a home is cut, asks are lost but pings are answered, so the home is dropped and taken back again and again.
  Each lost ask waits up to three times its patience, and the key's next home may fetch it too. Before, the home stayed out. This was not tried.
- `HubTest`'s new assertion is unlikely to be flaky. No pong can cross the cut, and the home is dropped about 0.7 s before the count is taken. A stall that long could fail it, as would any background fetch by that home.

**`ONE_QUERY` now counts 60 ms after the database wakes (ea4015f). That is as strict for Redis, and a little looser for PostgreSQL.** Promise 5 forbids only fetches that overlap, so a later spot check is rightly left out.
Redis reads all that is waiting at once. A second query to PostgreSQL that waits for one of a server's four connections, or for a new one, may be logged after 60 ms and missed. Nothing checks that the database
has caught up, and a key with no query is skipped. In seed 9201 all eight keys were counted. No run has shown that the new count catches a server that does not coalesce.

Since that count was looser for PostgreSQL, the audit now counts at both times, and excuses a later query only as far as the servers' spot checks rose. A third reader found that correct, and as strict as
the original for Redis. For PostgreSQL it can still miss one late duplicate, if another key was spot-checked meanwhile. With that count, seed 9104 broke no line, in 13.8 million reads.

## Runs on the way to 0.6.0

All were on one busy machine of 32 virtual cores. No audit or chaos run had a wrong or stale value.

| build | run | cores | faults | reads judged | broken |
| --- | --- | --- | --- | --- | --- |
| 903ea27 | seed 9203, faults and deploys | 10 | 150 | 1,744,358 | `ENTRIES_KEPT`, 2 of 16 |
| 903ea27 | seed 14, upgrade from 0.5.0 | 10 | 14 | 14,376,230 | none |
| 903ea27 | the same, unnamed | 10 | 14 | 14,401,743 | none |
| 903ea27 | seed 9104, episodes | 10 | 81 | 12,844,408 | `ONE_QUERY`, 6 of 8 |
| 903ea27 | seed 9105, omissions | 10 | | | none |
| 695e3bb | `scripts/chaos 1 2` | 4, where it needs 5 | 340 | 18,851,666 | 42 late pages in one run of four |
| 695e3bb | `demo` | 4 | | 476,610 | none |
| dc8775a2 | seed 9203, faults and deploys | 9, partly shared | 142 | 999,392 | `DEADLINE` 46, `CONTAINED` 620, `FETCH_CAP` 1, `ENTRIES_KEPT` 1 of 16 |
| ac87f149 | seed 1, all parts, TLS | 11 | 231 | 18,634,983 | `FETCH_CAP` 368, `CONTAINED` 11, `DEADLINE` 4, `NO_DATA_LOST` 1 (a timeout), `ONE_QUERY` 1 of 8, `HUB` 1 of 5 (not traced) |
| ac87f149 | `demo` | 2 | | 476,610 | none |
| 3e602dbf | seed 14, upgrade from 0.5.0 | 11 | 14 | 14,008,353 | none |
| 3e602dbf | the same, unnamed | 11 | 14 | 14,966,825 | none |
| 3e602dbf | seed 9203, faults and deploys | 11 | 151 | 1,883,051 | `FETCH_CAP` 55 |
| 3e602dbf | `scripts/chaos 1 4` | 5, all busy | 632 | 32,785,014 | 432 late pages, in seven runs of eight |

From ac87f149 on, `ENTRIES_KEPT` [leaves out fetches of keys that the audit has changed](bugs/audit-counts-changed-keys.md). After 3e602dbf the only change of behaviour is that [an empty cache is kept](bugs/empty-dropper-forgets-drops.md).

An independent, model-run checker judged 8.3 million reads under 340 faults at d7e0932. Six were [stale after a suspend](bugs/suspend-serves-old-fetch.md), 14 pages were late,
and 19 lookups failed away from a fault. Twice a restarted server showed an old policy before it was ready.
At 3cc1789 it judged 4.3 million reads under 247 faults. None was wrong or stale, 18 pages were late at embedded servers that had just started, and 47 lookups failed
at slow backends with no fault of their own server or backend.
At aba4e52f it judged 3.8 million reads under 169 faults. None was wrong or stale. One page was late, one fetch overlapped another, a server showed an old policy before it was ready,
and 216 lookups failed away from a fault. At 4fb8cf2f, one run of 770,000 reads under 38 faults broke none of the five promises.

A second such checker also judges drops. At 7193b269 it judged 11.8 million reads under 440 faults, and found three ways to lose a drop or a verdict. Some of its runs had late pages and failed lookups, up to 133 and 15,043.
At a9803741 it judged 6.8 million reads under 221 faults, and one run of seven had 19 late pages, at an embedded server just after a pause. At 3e602dbf it judged 5.2 million under 149 faults, with no violation.
None of these had a wrong value, or a stale one with an honest feed. It only notes old values that follow a drop near a cut, pause or restart. With a feed that omitted changes there were hundreds, up to 11.6 s after the drop.

`peak.yaml` took 19.9, 23.9 and 22.6 µs a lookup at 6dd11d9, alternately with 0.5.0's 17.0, 17.2 and 16.7. At ac87f149 it took 17.2, 17.5 and 17.3, against 19.2, 18.8 and 16.4. Why they differ was not traced.

In the run at dc8775a2, the late pages and failures that were printed came 21 to 29 s after the start, while the machine's load was about 70. The server that broke `ENTRIES_KEPT` hit
all 50 keys, and the cell made six fetches of them. Several runs of that seed on four shared cores all broke `DEADLINE` and `CONTAINED`. One also broke `FETCH_CAP` and `FEEDS_RETURN`, and two
`NO_DATA_LOST`, counting one with `--naming`, each by one timeout.

## The runs of 0.4.0

`scripts/audit --seed S --pool P` at f72281b, each on a virtual machine of 8 AMD EPYC cores on a shared host, with Java 17, Redis 7.0 and
PostgreSQL 15. The speed of such machines varies up to twofold. These are all the runs of that commit, and those on 8 cores had new seeds.
An upgrade is `--seconds 30 --upgrade-from` release 0.3.0 (a5be596).

| seed | pool | other | cores busy | faults | reads judged | failed lookups | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 601 | on | | 64% | 233 | 19,946,674 | 1,000,444 | none |
| 602 | off | | 56% | 224 | 21,324,801 | 476,129 | none |
| 603 | on | `--seconds 200` | 59% | 312 | 21,417,694 | 705,430 | none |
| 604 | off | `--seconds 200` | 59% | 331 | 24,470,271 | 847,168 | none |
| 605 | on | `--pause-redis` | 58% | 238 | 18,070,854 | 434,925 | none |
| 606 | off | `--pause-redis` | 59% | 227 | 19,471,999 | 524,185 | none |
| 607 | on | upgrade | 59% | 95 | 21,767,306 | 417,646 | none |
| 608 | off | upgrade | 67% | 91 | 26,377,990 | 369,590 | none |
| 609 | on | `--tls` | 69% | 216 | 17,665,164 | 662,319 | none |
| 610 | off | `--tls` | 63% | 216 | 21,438,901 | 710,091 | none |
| 611 | on | upgrade | 65% | 95 | 23,266,360 | 623,388 | none |
| 612 | off | | 60% | 223 | 20,937,524 | 370,292 | none |

**No line was broken, in 256 million reads under 2,501 faults.** Every run paced a backend, shed pages and changed its secret, and no
server took over 1,373 MB. `NO_REFRESH` had cases in 5 runs. Every other line had some in each run whose `--pool` and `--tls` allow it.

**Missed: with half the cores that the audit needs, one run of two had late pages and failed lookups.** These ran under `taskset -c 0-3`,
with seeds that had failed there before, though the episodes after the main faults are now drawn differently. No read was wrong or stale.

| seed | pool | cores busy | faults | reads judged | violations |
| --- | --- | --- | --- | --- | --- |
| 18, `--seconds 200` | on | 87% | 289 | 21,130,394 | none |
| 41 | on | 85% | 205 | 20,556,136 | **`DEADLINE`: 3, `CONTAINED`: 9** |

All were on the server that was taking volleys of large values. The late pages took up to 0.68 s, and lookups of three other backends timed out.

`examples/three-backends/run check` pauses, kills and restarts PostgreSQL, Redis, an HTTP service and the relay. At e1e7acc, before release 0.3.0,
on such a machine, it checked 765,497 reads against 7,424 writes, and none was wrong or stale. The oldest had been
replaced 1.47 s before. 15,403 lookups failed, and every feed was current within 0.9 s of the end of each fault.

## The results of 0.6.0

On the last builds of 0.6.0, the audit judged 49 million reads through 410 faults, on 11 cores of a busy machine. No value was wrong or stale.
Upgrades from 0.5.0, named and unnamed, kept every line that they reach. `--seed 9203 --parts faults,deploys` broke only `FETCH_CAP`, in 55 cases. The whole audit, with `--seed 1 --tls`, broke six lines:

| line | cases |
| --- | --- |
| `FETCH_CAP` | 368 of 1.5 million fetches. After a service had dropped its connections, it had 114 or more of a server's keys, where the limit was 64. |
| `CONTAINED` | 11 of 17 million lookups failed with no fault of their server or backend. |
| `DEADLINE` | 4 of 1.4 million pages were late, all at a server that was sending large values. |
| `NO_DATA_LOST` | One of 90,624 last reads timed out. None gave an old value. |
| `ONE_QUERY` | In 1 case of 8, a paused database got three queries of a key from the cell, not two. |
| `HUB` | In 1 case of 5, the hub carried 24% of its cell's bytes, where over a quarter is expected. |

## Trials of the new feeds

**Problem.** The audit knew none of the change tables, Kafka feeds, replicas, zones or new sources. Each had only its author's tests.

**Design.** Adding them all to the mixed fleet would have needed every server at once, and one feed's resets would hide another's faults.
So each kind gets a small fleet of its own, and one class runs them all alike. The record and the judges are the mixed fleet's.

- A restore is recorded as a write of each version that the database went back to. So restores are judged under load, by the usual rule.
- Processes share nothing unless their URLs agree, so they cannot each be given a proxy's port. Each gets a hosts file instead, which leads one name to its own loopback address.
- The sources' test kit starts the same servers, but it depends on `core`, so the audit starts its own.
- The planted fault is a hidden `max_staleness`. An empty feed would fail with no fault at all, which shows less.
  With it, `postgres` had 4,887 stale reads, the first of them after its first fault.

### What they found

| found | evidence | now |
| --- | --- | --- |
| With `proof: service`, nothing names the writes that a restore of the database undid. The manual did not say so. An outbox has the same gap. | 5,747 stale reads over 19 s, until a spot check. | It is a stated assumption. The trials name `{}*`, as the manual says. |
| After a failover, servers heard that `{}*` and fetched again from the old primary, which they had yet to leave. The feed then renewed those values. | 204 stale reads, some 10 s after the move, in a trial cut down to the failover alone. None if `{}*` came 2 s later. | Nothing that was fetched around a failover is renewed (17140c44). `event-failover` had 152 stale reads before that, and none after. |

The whole `events` trial had passed with the second bug in place. Its fresh reads make a server look for a new primary at once, which is the likely reason.
It passed again when only one server got them. So `event-failover` has no fresh reads and no other fault.

### Mistakes in the rig

- Two trials side by side shared a directory of cache files, so one cut short a file that the other's server was using.
- After a failover, the judge took a group's version from its first key, which had been deleted. That gave 24 false stale reads.
- Two or three trials on three cores starve each other: a server's start takes 6 s of processor time. Eight such runs ended because a start took over a minute or the run's time ran out.
  Those that finished had up to 8 late pages, apart from the next mistake.
- Each connection that a cut held had a thread that polled. An isolated zone abandons many, and in two runs of `zone-values` the whole fleet then starved. They had 415 and 892 late pages, 2 and 5 keys fetched twice at once, and herds of 1.3 fetches a key, but no stale read.
  The threads now wait, and the run after that had none of these. All runs below but that one and `event-failover` came before this fix.

### The runs

Each had three cores, on a machine whose load was 40 to 140, and seed 1. "Late" is over 100 ms past the deadline, and in brackets is any time past it, once that was judged.
"Failed" counts lookups that no fault excused. No run had a wrong or stale value, but for those above.

| trial | hit on own server | cost no fetch | values judged | late | failed |
| --- | --- | --- | --- | --- | --- |
| `postgres` | 98.7% | 99.2% | 0.83 M | 0 (2) | 13 |
| `mysql` | 98.5% | 99.2% | 0.87 M | 0 (0) | 23 |
| `mariadb` | 98.6% | 99.2% | 0.87 M | 0 | 0 |
| `events`, twice | 98.4%, 98.5% | 99.0%, 99.1% | 2.41 M | 0, 0 (0) | 0 |
| `event-values` | 99.6% | 99.8% | 1.10 M | 0 (2) | 118 |
| `event-failover`, after the fix | 98.5% | 99.1% | 0.42 M | 0 (0) | 0 |
| `outbox` | 98.7% | 99.2% | 1.15 M | 0 | 0 |
| `debezium` | 98.8% | 99.2% | 1.31 M | 0 | 0 |
| `zones` | 97.6% | 99.2% | 1.51 M | 0 | 0 |
| `zone-values --tls` | 99.8% | 99.9% | 1.52 M | 0 (7) | 142 |
| `groups`, twice | **93.2%** | 97.4% | 2.05 M | 2, 2 (17) | 256, 78 |
| `longer-bound` | 98.1% | 99.2% | 1.10 M | 2 | 539 |
| `no-feed` | 42.4% | 50.8% | 0.87 M | 0 | 0 |
| `immutable` | 100% | 100% | 0.66 M | 0 | 0 |
| `grpc` | 98.7% | 99.1% | 0.69 M | 0 | 0 |
| `http-batches` | 98.7% | 99.2% | 0.75 M | 0 | 0 |
| `redis-cluster` | 98.6% | 99.1% | 0.66 M | 0 | 0 |

`outbox` and the three trials of events pass only with the operator's `{}*` after a restore or failover of the database.
Three zones fetched a new key 1.00 times, also with one of them lost, paused or isolated, and 2.00 times across a split.

In `postgres` and `mysql`, the failures were timeouts on healthy servers, in the first 1.2 s after another server was cut off from the primary. Both read a replica. The cause was [a narrow fetch window](bugs/narrow-window-bars-retries.md).
Most other failures and late pages came while other processes were starting on the same cores.

**`groups` misses its 95%.** Its 50 writes change 200 keys a second, on six servers. A key that a server reads r times a second, and that changes w times, misses w/(r+w) of the time unless it is refreshed.
Over the first 15 s, that gives 87.6% with no refresh. The limit and the load stay as they were set.

The same sum shows that 15 s flatters the first column, since cold keys have yet to change. With no refresh, three servers would go from 97.7% to 95.2% in the long run, and six from 96.2% to 90.9%.
The second column would go from 99.0% to 98.4%, and for `groups` from 96.3% to 93.8%.

### Upgrades from 0.6.0

| run | result |
| --- | --- |
| `zone-values`: up, back and up again | Every line kept, over 3.0 million values. |
| `faults --readers 3`: up and back, on three cores where it needs eight | None of 1.3 million values was wrong or stale, and no policy went back. 284 pages were late and 11,759 lookups failed, 103 and 8,626 of them on 0.6.0. One check of 180 saw no `rates` value cross one server's link. |

### Changed tests

- An upgrade now takes every process back, not one. A server that goes back must keep its saved policy, and the two releases must pool.
- A process has 180 s to start, not 60. That is no promise: a start that takes longer ends the run with no verdict.

## The results of 0.7.0

These are all the runs of the release's last builds, on one busy machine of 32 virtual cores. The audit had seed 1. No run had a wrong or stale value. No limit, load or timing of the audit was changed.

| build | run | cores | faults | values judged | broken |
| --- | --- | --- | --- | --- | --- |
| d49c0a1a | `--parts mixed --tls` | 10, shared | 213 | 17,513,675 | `CONTAINED` 1,611, `DEADLINE` 40, `HUB` 3 of 5 |
| db069abf | The same | 10 | 219 | 19,657,471 | `CONTAINED` 150, `DEADLINE` 8, `HUB` 1 of 5 |
| db069abf | `--parts faults`, upgraded from 0.6.0, taken back, and upgraded again | 10 | 36 | 17,165,114 | none |

Of the six lines that 0.6.0 broke, `FETCH_CAP`, `NO_DATA_LOST` and `ONE_QUERY` were kept in both runs. **The other three are still broken**, and `CONTAINED` had more cases than 0.6.0's 11.

In the second run, all 8 late pages came as the load began, and took up to 638 ms. The failed lookups came then, or in the 45 s after five servers began to start at once for `hubs`.
One more page failed on a server that was cut off from its peers. At each case that was printed, at most 0.3 of the 10 cores was idle. No page was late under large values, as some were with 0.6.0.
The audit turns the warm-up off, so its servers compile under load. As a control, 12763275 ran `--parts faults,hubs --tls` on ten cores with `TAILBLAME_WARM_UP=45s`, the product's default.
It kept every line that it saw, those three included, over 117 faults and 8,628,287 values. That is one run, of two parts in six, at a somewhat quieter time.

Where `HUB` broke, two servers each carried about 21% of the bytes, and the line wants one with over 25%. Servers leave a hub that answers 6 ms slower than another, which full cores could cause.

The first run shared its cores with simulations under `chrt -i`. With Linux's autogroups, that yields only to processes of the same session: in a test, such a job took half a core from a normal one.

`scripts/chaos` ran at db069abf. Its only violations were late pages. Seed 1's cores were sampled, and were full throughout its run in zones.

| seed | cores | late, pool off | late, pool on | late, zones |
| --- | --- | --- | --- | --- |
| 1 | 6 | 0 | 6 | 201 |
| 2 | 6 | 0 | 0 | 51 |
| 3 | 6 | 0 | 0 | 40 |
| 4 | 10 | 0 | 0 | 0 |

### The trials

Each ran under TLS, on three or four cores. In `event-values`, two servers' spot checks accused the feed a second after Kafka had been paused for 3.3 s.
Writers had probably committed, and were still waiting to send their records. `SpotCheckTest` has that case, as an expected failure.

| trial | build | hit on own server | values judged | broken |
| --- | --- | --- | --- | --- |
| `event-failover` | 863dca27 | 98.40% | 416,408 | none |
| `events` | 707fb317 | 98.33% | 1,293,725 | `NO_SLACK` 1 |
| `zones` | 707fb317 | 97.78% | 1,591,062 | `DEADLINE` 3, `NO_SLACK` 44, `CONTAINED` 126 |
| `mariadb` | 707fb317 | 98.73% | 861,915 | none |
| `longer-bound` | 707fb317 | 97.91% | 1,204,227 | `DEADLINE` 1, `NO_SLACK` 6, `CONTAINED` 6 |
| `grpc` | 707fb317 | 98.70% | 780,152 | none |
| `http-batches` | 707fb317 | 98.68% | 798,165 | none |
| `redis-cluster` | 707fb317 | 98.59% | 635,792 | none |
| `no-feed` | 707fb317 | 42.39% | 865,680 | none |
| `immutable` | 707fb317 | 100.00% | 646,346 | none |
| `debezium` | db069abf | 98.68% | 1,296,202 | none |
| `outbox` | db069abf | 98.55% | 1,223,490 | none |
| `postgres` | db069abf | 98.65% | 846,786 | `NO_SLACK` 1 |
| `groups` | db069abf | 93.18% | 1,042,156 | `HITS` 1, `DEADLINE` 2, `NO_SLACK` 16, `CONTAINED` 4 |
| `event-failover` | 12763275 | 98.32% | 418,184 | none |
| `zone-values` | 12763275 | 99.79% | 1,535,659 | none |
| `event-values` | 12763275 | 99.61% | 1,141,107 | `NO_FALSE_ALARM` 2 |
| `mysql` | db069abf | 98.59% | 849,216 | `NO_SLACK` 6, `CONTAINED` 20 |

`events`, `zones` and `longer-bound` each shared six cores with another trial. Under one core was idle at each of their cases that was printed.

### Fuzzing

These parsers were new since 0.6.0 and had no fuzz target: traces, the plugins' settings, gRPC descriptors, PEM files, Redis Cluster's list of nodes, key and URL templates, token replies,
`Retry-After`, `ETag`, `traceparent`, and the optional fields of peer frames. The peer frames had a target, but its good frames held no trace, version or position in several logs.

The new targets found two faults, and both are fixed.

- A PEM file with damaged Base64 was refused with no word of which file it was.
- A gRPC descriptor whose field has no type let Protobuf's `NullPointerException` out.

Then 33 test classes with fuzz targets passed with `-Dfuzz.seed=2 -Dfuzz.cases=100000`. A slow target runs a fraction of those cases.
The Spring cache's entries have no target of their own: Kryo reads them.

## Trials with the warm-up on

`event-values` ended with no verdict once servers warmed up, because a restarted server had 60 s to open its port. A server may open it only after its warm-up, which on three shared cores took about that long.
Each start of a server now has the 115 s that its readiness already had. No promise's limit changed.

These then ran with seed 1, on three cores of a busy machine.

| trial | hit on own server | values judged | broken |
| --- | --- | --- | --- |
| `events` | 98.37% | 1,109,440 | `NO_SLACK` 1: a page timed out after 517 ms, while another server was starting |
| `event-values` | 99.60% | 1,149,183 | none |

## The `debezium` trial, again

An earlier run on cold, busy cores had broken `FEEDS_RETURN`, `CONTAINED` and `DEADLINE`. None of those recurred in two runs of seed 1 on four shared cores, so their cause is not known.

| commit | servers | faults | broken |
| --- | --- | --- | --- |
| 246fd8bb | warm | 62 | none |
| 44391b4d | cold | 66 | `NO_SLACK` 1: a timeout came 14 ms late while the source's replies were held |
