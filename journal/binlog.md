# Following MySQL and MariaDB through the binary log

## The problem

The only feed of these databases was [a change table](mysql.md), filled by triggers inside the user's transactions. Six open bugs came from that, and three releases had not cured them: a wrong `LAST_INSERT_ID`, blocked imports, dumps that an owner cannot load, deadlocks at set-up, missed procedures, and a table that grows. Each is a property of triggers, so the cure is a feed with none.

## When may a key be named?

The log has a transaction before queries see it. A key that is named then is fetched again with its old value, and never named a second time.

| proof | result |
| --- | --- |
| Read up to the log's end | Unsound. With four writers, a key was named before a query saw it 210 times in 2,703 rounds on MySQL 8.4, and 13 times in 4,447 on MariaDB 10.11. A semi-synchronous wait stretched the gap to its whole timeout. |
| Write a marker and wait for it, as the PostgreSQL feed does | Not built. It writes, and it stalls for as long as a semi-synchronous wait does. |
| MySQL: publish what `gtid_executed` has | **Chosen.** It needs `gtid_mode = ON`. Ids can commit out of order, so a round ends early only once it has read everything that the mark had. |
| MySQL with no GTIDs: count `Ongoing_anonymous_transaction_count` back from the log's end | Not built. It should work when commits are ordered, and would spare a setting, but it is a second proof to keep right. |
| MariaDB: publish up to `binlog_snapshot_position` | **Chosen**, with two repairs. |

**A wrong guess: MariaDB's mark is always at a commit.** A first trial of 16,050 rounds found no fault with it, but that trial never changed files. With `max_binlog_size = 4096` and a semi-synchronous wait, the mark moved to the new file's header while the write that filled the old file was still invisible. So in a new file, and after a checkpoint event, the feed takes the log's end instead, and waits until `Binlog_commits` rises. If nothing commits, it waits until each statement that was running has ended, or is in a state that no commit can be in. That needs `PROCESS`.

| on an idle server, the last group has committed once | result |
| --- | --- |
| No session has waited for a replica for 100 ms | The first version. It was a time and no proof: a commit's thread that got no processor for that long would defeat it. |
| The log's transactions equal `Binlog_commits` | Exact, but it has no baseline when a feed starts. |
| The checkpoint that names the new file is logged | It covers the old file's last group, but the checkpoint itself moves the mark past a later group. |
| The keys are named again at the next commit | A server that changes relays in between would miss the repeat. |
| `PROCESSLIST` has no statement that may be committing | **Chosen.** A statement in a state that is not listed as harmless holds the feed up, but only at a start or a file's end, and only until the next commit. |

Fourteen kinds of commit were held up with `binlog_commit_wait_usec` on MariaDB 10.11. Their states were `Commit`, `Commit implicit` and also `starting`, so a list of the states that commit would have been a guess.
A semi-synchronous wait stands in for the starved thread in `BinlogCommitTest`, since the feed no longer tells the two apart. With its check for such waits taken out, the first version failed those tests.

The second repair is a precaution. Nothing promises that the engine applies an `XA COMMIT` before the mark passes it, so the feed waits until `XA RECOVER` no longer lists that id. We did not catch that gap: 181,331 looks during 70,643 XA commits saw none, and no test fails without the wait.

The first tests of these repairs read through a cache, and passed with the repairs taken out. They now check the feed's own positions, and fail without the repair for a new file.

## The library

`mysql-binlog-connector-java` has a client and parsers. Only the parsers are used.

| its client | so |
| --- | --- |
| Skips an event that it cannot parse, and goes on | The feed takes events one at a time, and any failure changes every key. |
| Has its own logins and TLS, with fewer methods than the JDBC driver, and fetches the server's public key unasked | The driver logs in and carries the stream. One URL then means one thing, and the pacing that keeps MySQL from blocking the host covers it. |
| Pushes events on a thread of its own | The feed pulls, only as far as the mark. The socket is the queue. |
| Parses every table's rows, and holds an event or a compressed transaction whole | Unwatched rows are skipped unparsed, and no more than 16 MB of an event is held. |
| Does not know MariaDB's compressed events and columns, or MySQL's partial JSON | Their layouts differ in a few bytes, so the feed reads them in place of resetting. |

## Positions

An offset is the file and byte at which the last event begins, and 13 bits of that event's hash. An epoch is a hash of the server's run, the watched tables' columns and times of creation, and its count of `RESET` statements. Any two readers agree on both.

- **No history of the schema is kept.** A change of definition starts an epoch, so one definition reads the whole epoch. Rows that are read with the wrong definition always share a round with the DDL, which resets.
- **A database's restart starts an epoch**, as with our other feeds. GTIDs could tell a clean restart from a restore, but not from a crash that lost the log's tail and kept the data.
- **A restarted relay learns where to start from its servers' polls.** Starting at the head of the current file would read up to 1 GB for each backend. Storing a position would need a disk.
- **A machine's snapshot with its memory** keeps the run and uses places again. The hash in the offset [lets any reader notice](bugs/binlog-position-outlives-snapshot.md).

## Changes that are not in the log

[Replication](bugs/unlogged-replication-is-missed.md) and [dumps](bugs/unlogged-dump-is-missed.md) can change tables with no event. The epoch therefore also has the traces that those leave on the server. The feed waits out the load of a `mysqldump` dump. Other rows that are written with logging off leave no trace that proves anything, and remain the user's to declare.

## SQL in the log

A DDL statement is not parsed. It matters if it has a watched table's name as a word. A false match costs a reset. A parser for two dialects would be larger than this whole feed, and its mistakes would cost stale values.

## Why changes carry no values

A carried value must have the very bytes that a fetch gives, and a version. A `mysql` source has no versions, and a separate feed does not know how its source builds a value. The log also has hazards that cost nothing while only keys are named:

- A row can be read with the wrong definition, just after DDL or while the feed reads back. A wrong key is a needless fetch, but a wrong value would be served until the reset.
- The log can hold rows that were rolled back, and images with only some columns.
- JSON, floating-point numbers and times would each have to be printed just as the server prints them.

So it was not built. It would need a declared version column and `binlog_row_metadata = FULL`.

## Runs

`sources/sql-load/run.py DATABASE --feed binlog`, on MySQL 8.4 and MariaDB 10.11. The database, two relays, a server and the clients shared four cores of a busy machine. Each is one run of 30 to 60 s, and none had a wrong or stale read.

| database | rows in a commit | changes a second | median age | oldest |
| --- | --- | --- | --- | --- |
| MySQL | 100 | 49,990 | 0.28 s | 0.44 s |
| MariaDB | 100 | 49,827 | 0.30 s | 0.41 s |
| MariaDB, with a replica and an old snapshot open | 100 | 49,990 | 0.28 s | 0.44 s |
| MySQL, asked for 150,000 | 100 | 83,505 | 0.31 s | 0.47 s |
| MariaDB, asked for 150,000 | 100 | 92,148 | 0.28 s | 0.47 s |
| MySQL, asked for 50,000 | 10 | 12,538 | 0.27 s | 0.53 s |
| MySQL, asked for 10,000 | 1 | 2,267 | 0.28 s | 0.43 s |
| MySQL, 50 ms away | 100 | 5,000 | 0.53 s | 0.78 s |

Where a run fell short, its four writers were the limit, and the feed's age did not rise. Alone, a reader parsed a backlog of 200,000 one-row transactions at 169,000 to 262,000 a second. That left out publishing the keys. A distant database costs four round trips a round on MySQL, which one batch of statements could save.

With `--faults --replica`, each database went through sixteen faults with no wrong or stale read, in 458,090 and 423,490 lookups.

The audit's `mariadb-binlog` trial kept every promise. `mysql-binlog` first failed 276 lookups after its online schema change, through [a bug in the source](bugs/swapped-table-is-scanned.md), and kept every promise with the same seed once that was fixed.
