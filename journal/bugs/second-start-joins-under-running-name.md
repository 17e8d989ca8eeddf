# A second start joined under the running server's name

**Found by** an independent, model-run test of starts. It was never released.

**Showed as** dropped values that a restarted sidecar served after a confirmed drop, when its command line was run again 2 s after the first time. That was 9 and 6 of 60 drops, until the second process exited. With the fix it was none of 60, in three runs.

**Cause.** The [guard against a second start](failed-second-start-hides-drops.md) was that the port is free. That was fair while a server opened its port just after it joined. Then a restarted server came to [rehearse in its fleet](../warming-in-the-fleet.md), with its port closed. A second process passed the test, joined for its whole rehearsal, and took the peers' links.
The guard had older holes too: the seconds between joining and listening, one `--id` with two ports, and apps, which have no such port.

**Fix.** A server takes a `NameLock` before it opens its files or joins, and keeps it until it has left. A second process waits 20 s for it, which is the time allowed for a stop, and then fails. So a restart that overlaps the old process now keeps the cache too. A sidecar rehearses in its fleet only if it holds the lock.

The lock is a Unix socket with an abstract name. These were considered, and not built:

| | why not |
| --- | --- |
| Hold the port, bound but not listening | It misses apps, and one id with two ports. A stopping server frees its port before it leaves. |
| The lock of the cache's file, or one in `--state` | A server may have neither. |
| A locked file in the temporary directory | That may be read-only, swept, or private to a service. |

**Cost.** An app that opens two servers with one id in one fleet at once, as in a deploy that overlaps on one machine, now fails to open the second.

**Left.** Two machines or network namespaces with one id are not found. Nor is a namesake of 0.9.0 whose port is closed or is another, since it takes no lock. An app that calls `FleetMember.join` itself must take the lock itself.

**Test.** `SecondStartTest`, with and without shared memory and `--state`, and `NameLockTest`.
