# How does a read replica prove that it is fresh enough?

A replica's own figure for its lag says nothing of what it has yet to receive, or of whose history it follows. Only the chosen option was built.

| option | verdict |
| --- | --- |
| Compare log positions with the primary's | It needs no table. But a replica of an old primary, or of one that was since restored, has a *higher* position, and an ordinary user cannot see its timeline in time. MySQL and MariaDB would each need another form. |
| Read the change table's head with the values | It gives a position and no age, and works with one feed only. |
| One heartbeat row for the fleet | Fewer writes. But a server could date a beat only by another machine's clock, or by polling the primary too. |
| **A row for each process, which holds that process's own clock** | Chosen. The row that a replica shows *is* the evidence. One mechanism serves all three databases, any feed and any proxy. |

It costs the primary five small commits a second from each server that is fetching: 200 for 40 servers, and 5,000 for 1,000, which has not been run.

**Renewal.** The contract renewed an older value only if it had a feed position, which a source with a separate feed is never told. Such a value is now renewed if the feed has not named its key within its age.
The engine already did that for a source that is seen to lag, so two paths became one.

**A replica that takes writes** shows its last beat beside rows that the primary never had. So a beat counts only while the server is in recovery, or read-only.
MariaDB's filters were at first checked only as a connection opened. An independent, model-run test set one on a running replica, and 359 misses gave old values. Each fetch now checks the filters and the commit order too.

**A wrong guess.** Refreshes ask for an age of 0, and go to the primary. That looked as if it would send most fetches there when there is no feed. In the runs below it did not.

## Measured

`sources/sql-load/run.py postgres --replica`, 40 s, one run each. The share is of index scans in the last 28 s.

| feed | hits | read from the replica | wrong or stale |
| --- | --- | --- | --- |
| A change table | 99.2% | 89% | 0 of 120,000 |
| None | 39.7% | 99% | 0 of 117,930 |

## Faults

`--faults --replica` runs sixteen faults in turn under load: relays and writers paused and killed; the replica and the primary each paused, cut off and crashed; replication stopped;
a restore that leaves the replica ahead; and a failover that leaves the old primary running. One run each, on two busy cores.

| database and feed | reads | wrong or stale | failed |
| --- | --- | --- | --- |
| PostgreSQL, change table | 439,890 | 0 | 560 |
| PostgreSQL, replication | 420,170 | 0 | 675 |
| MySQL | 467,960 | 0 | 1,094 |
| MariaDB | 442,490 | 0 | 332 |

Two to four of each run's failures were lookups that were at the replica as it froze. The rest came with faults of the primary.
`PostgresReplicaTest` reproduces that. Asking the primary too would serve those lookups, but the key would then have two fetches outstanding, which promise 5 rules out.

The first run on MariaDB reported 31 stale reads at the restore, and a repeat 55 to 90 at each. Those that were printed were the restored values, judged before the checker had read the restored table. The checker now judges after the run.
That first run's replica had also never started to replicate, which no lookup showed.
