# How are MySQL and MariaDB read and followed?

They show no snapshot to SQL, so [PostgreSQL's way](change-table.md) to read a change table does not carry over. Their triggers miss cascades and `TRUNCATE`, and their collations blur keys.
Where an option has no figure, it was reasoned about and not built.

## The seal

| option | verdict |
| --- | --- |
| Read by id, and remember the gaps | Unsound. An id can be handed out long before its row exists, so no gap can be proved dead. |
| Give each committed row a batch number, and delete it later | It writes each row three times, and needs a second index. |
| **Move committed rows into one batch row** | Chosen. Each change is one insert and one delete, and a reader fetches one row for 2,000 keys. |

The delete joins a list of ids to the primary key. `WHERE id IN (...)` could become a scan, which would wait for an uncommitted row while holding others.
`SealTest` shows that a writer gets through while a seal is stuck with its rows locked.

A batch's number is its time in microseconds, and it names the batch before it. That takes the place of a random token: a history that was undone shares no number with the next.

## Which rows the seal may delete

The first seal deleted every row that it saw, as an administrator. Its deletions go to the binary log, so it stopped any replica or recovery that lacked a row, or deleted it again.

| option | verdict |
| --- | --- |
| Log the deletion as a statement | Tried: error 1665 at the seal's isolation level. |
| Do not log the seal | Replicas' tables would grow for ever. |
| Seal everything, once one row of this run is waiting | One write during a replay would break the replay, and so would a dump restored into a running server. |
| **Seal only rows that this run logged since the table was made** | Chosen. A trigger gives each row a short UUID as its id, and the time. Other rows stay, and their count and sum are in the epoch. |

A writer whose row would not reach replicas in order inserts none, and updates one of 128 spare rows. `SKIP LOCKED` was to pick a free row, but MySQL ignored it in a trigger, so a session claims a row with `GET_LOCK`.
Past 128 such sessions, two share a row and may wait for each other.

Each restart leaves the waiting rows behind. A reader that starts clears them once there are 5,000 and the server has taken a write. The figures under "Measured" are from before this design, and were not taken again.

### What that costs a writer

A bulk update on MariaDB once took 44 s, against 18 s with the triggers of 0.7.0. To trace that, one statement updated 131,072 rows of two integers, with no reader, on a busy machine. The set-ups took turns.

| set-up | three runs, in seconds |
| --- | --- |
| No trigger | 0.15, 0.25, 0.21 |
| 0.7.0 | 2.20, 2.16, 1.87 |
| **Now** | 3.97, 3.05, 3.45 |
| Now, with no trigger that stamps each row | 3.00, 2.07, 2.89 |
| Now, with no check of the session before the insert | 2.63, 2.37, 3.16 |
| Now, with neither | 2.43, 2.54, 2.14 |

All of it is processor time, and it is in step with the rows: single runs gave 3.0 times 0.7.0's for half as many rows, and 1.8 times for twice as many. MySQL gave 1.4 times.
The stamp and the check are what keep replicas and recoveries whole, so the cost stays.

## What fires no trigger

Tried on MySQL 8.4 and MariaDB 10.11:

| statement | InnoDB's table id | `CREATE_TIME` |
| --- | --- | --- |
| `TRUNCATE`, of a table or a partition | Changes | Stays |
| An instant `ALTER` | Stays | Changes |
| `RENAME`, and back | Stays | Changes in MariaDB only |

So the epoch has both. For the last row, and for a partition that is exchanged twice, it also has the server's counts of such statements. That drops entries for other tables' DDL too.
Resetting only when a count rises by two between seals would spare most of that, but a count rises as its statement starts, so a swap across a seal would be missed.

The ids need `PROCESS`, and the triggers' text needs `TRIGGER`. A procedure with its maker's rights reads them, so the cache's user needs neither.

A cascade is taken only if the parent's trigger names the same keys. A loose collation is refused for a separate feed, which cannot see how lookups spell their keys. Our own source compares the row's bytes with the lookup's, and so needs no refusal.

An independent, model-run test found two more gaps, and both are now refused: a virtual column that reads the clock, and a `BIT` key, which gave a false "not found".

## Fetches

The first plan was `JSON_OBJECT`. But the two servers order and space it differently, and do not give usable JSON for bits and bytes, so the source builds the JSON.
A size limit in each column's expression would have lost the column's type. So the table is joined to itself, with the limit in the join.

MySQL's own driver is under the GPL. MariaDB's is under the LGPL, and speaks to both.

## Measured

`sources/sql-load/run.py`, with default settings and a synced binary log. The database, the writers, two relays, the server and the clients shared two cores, on a machine with a load of 100 to 150.
One run each, of 60 s, with 100 rows to a transaction unless shown. None of about 180,000 reads in each was wrong or stale.

| 10,000 changes a second | hits | median age | oldest | samples over 0.7 s |
| --- | --- | --- | --- | --- |
| MySQL | 99.1% | 0.29 s | 0.53 s | 0 of 420 |
| MariaDB | 99.0% | 0.29 s | 0.45 s | 0 of 420 |
| MySQL, with a snapshot left open | 99.0% | 0.35 s | 0.86 s | 7 of 420 |

With 10 rows to a transaction, the four writers reached only 5,460 changes a second on MySQL, and the oldest evidence was 0.48 s. What held them back was not traced.

The open snapshot is the design's weak point: a seal scans every deleted row that an old snapshot keeps. After 20,000 changes with keys of 500 B, a seal with nothing to do read about 720 pages on both servers, against 2 or 3.
Starting the scan at a high id would cure that, but it is the unsound first option above. [The faults](replicas.md#faults) were run with a replica.

An earlier script, since [replaced](miss-cost.md), gave the processor time of a fetch beside a bare JDBC query, in µs a key. One run, on MariaDB and two busy cores.

| value | keys in a batch | callers | source | bare | ratio |
| --- | --- | --- | --- | --- | --- |
| 100 B | 1 | 16 | 22 | 17 | 1.3 |
| 100 B | 16 | 16 | 5.0 | 1.1 | 4.5 |
| 100 B | 1 | 1 | 131 | 33 | 4.0 |
| 100 KB | 1 | 16 | 192 | 109 | 1.8 |
| 100 KB | 16 | 16 | 173 | 119 | 1.5 |
| 100 KB | 1 | 1 | 562 | 360 | 1.6 |

The aim was under twice, and two rows miss it. The source's side includes two hand-offs between threads, and the test batch's futures and timer. No profile was taken.
