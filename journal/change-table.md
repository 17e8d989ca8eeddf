# How is a table of changes read, when rows commit out of order?

Ids are given out before commits, so a reader that goes by id misses slow transactions. The plan was to *seal*: under a lock on a head row, a relay gives every committed row
that has no batch the next batch number, and readers go by batch.

| option | verdict |
| --- | --- |
| Seal by updating each row. | Not built. It writes each row again, and needs a lock among relays and a token against restores. |
| Seal by deleting the rows into one batch row. | Not built. With no index each seal scans every dead row, so a long transaction or one large backlog slows it for good. |
| **Compare snapshots.** Each row has its transaction's id. A round takes the rows that its snapshot sees and the last round's did not. | Chosen. It is an index scan of just the new rows. It writes nothing, so readers need no lock and no relay. |

Relays must still agree on positions. `xmax` less the number of running transactions is how many have ended, and each commit raises it. So it orders all readers' snapshots, and is the offset.
A round cannot be spread over several offsets, as a replicated commit is: two relays' rounds cover different spans, so a server that moved in mid-round would miss keys.

MySQL and MariaDB show no snapshot to SQL, so they [use the seal](mysql.md).

## What fires no trigger

A restart, a restore, `TRUNCATE` and DDL change values and log nothing. So the epoch is a hash of the server's run and of the catalog rows of the tables, their partitions and their triggers.
A partition that came and went leaves no row. PostgreSQL's count of removed partitions showed it up to 10 s late, and reset the feed for other tables' partitions too.
No lock, counter or catalog row that an ordinary user can read shows it at once. So an event trigger now records each partition, and a partitioned table without that trigger is refused. The cost is that its SQL needs a superuser.

A separate feed can reach a new primary a second before its source does, and would then renew the old primary's values. So a feed waits 2 s before it starts on a history that is new to it.
A first version kept that time in the head row, to spare a restarted relay the wait. That would have missed a switch to another cluster with its own head row.

The first trigger read the key's column directly. After `ALTER ... TYPE bigint`, every write from a session that was already open then failed, since PL/pgSQL keeps its plans. It now plans afresh on that error.

## Measured

An earlier form of `sources/sql-load/run.py`, on version 15 with its default settings. The database, pgbench, two relays, the server and the clients all shared two cores of a busy machine.
Clients made 3,000 lookups and 50 writes a second on 100,000 warm keys. One run each, of 90 s unless shown. The age is that of the server's evidence, sampled seven times a second.

| other changes a second | stale reads | hits | median age | oldest |
| --- | --- | --- | --- | --- |
| None, 60 s | 0 of 179,980 | 99.1% | 0.28 s | 0.45 s |
| 50,079, inserted | 0 of 270,000 | 98.9% | 0.29 s | 1.17 s |
| 49,352, by trigger | 0 of 270,000 | 99.0% | 0.31 s | 1.18 s |
| 49,789, inserted, with a transaction left open | 0 of 270,000 | 98.9% | 0.30 s | 0.79 s |
| 49,650, by trigger, with bitmap scans off too | 0 of 270,000 | 99.0% | 0.30 s | 0.89 s |
| 49,732, by the trigger that can plan afresh, as shipped | 0 of 269,990 | 99.0% | 0.30 s | 0.78 s |

The aim was evidence under 0.7 s old at 50,000 changes a second. The median meets that, and the oldest sample of each run does not. In the last two runs, 3 and 1 of 630 samples were over.
The earlier runs did not count them. Turning bitmap scans off is a precaution, with no gain shown.

With `--faults`, for 70 s of paused and killed relays and two crashes of the database, none of 209,990 reads was stale, and 34 failed. Restores and failovers are tested in `ChangeTableFaultTest`, and not under load.

A later run of 60 s, with a load of 115 on the machine, had a median of 0.31 s and an oldest of 1.75 s, with 2 of 412 samples over. [Faults under load](replicas.md#faults) have since been run too.

Pruning first stopped at the oldest running transaction, so one that stayed open made the table grow. It now deletes whatever the kept snapshot sees, and goes back for a transaction once that has ended.
So the table grows only while it is not read, which a server can tell from its feed's silence, and `status` needs no new message from relays.

## Why the PostgreSQL table is now unlogged

A logged table [stopped subscribers](bugs/all-tables-publication-stops.md) to all tables. Logging bought nothing, since a crash or failover starts an epoch anyway. The first reader now makes the head row, so an emptied table mends itself.
An existing table stays logged unless it is published, so that a fleet can roll back. The effect on writers' speed was not measured.
