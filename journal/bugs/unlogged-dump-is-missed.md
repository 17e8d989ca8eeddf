# The binary log's feed missed the end of a dump

**Found by** loading real dumps. Under `gtid_mode = ON`, `mysqldump` turns logging off by itself. A dump's stand-in for a view, `SELECT 1 AS id, 1 AS v`, stayed cached after the real view was made. Rows that came 7 s after their `CREATE TABLE`, with no locks, were missed, and so was a dump of rows alone.

**Cause.** The feed noticed only a watched table's time of creation. The manual took the dump's `LOCK TABLES` to cover the rest.

| trace | result |
| --- | --- |
| The server's counts of `CREATE VIEW` and `CREATE FUNCTION` | **Chosen**, as part of the epoch. Reading the definitions would need more rights. A count rises as its statement starts, and the 2 s before a new epoch is served cover the statement unless it waits longer for a lock. |
| `gtid_executed` gains an id that the log lacked | **Chosen.** A running reader can prove this. A dump adds its GTIDs first, so this tells of a load's start and not of its end. |
| All of `gtid_purged`, in the epoch | Not built. It also moves whenever a file expires. |
| Counts of `LOCK TABLES` or `ALTER TABLE` | Not built. Each backup, or each change to another table, would drop the entries. |
| A table's `UPDATE_TIME` moves with no event | Not built. It counts in seconds, so any logged write would hide an unlogged one. |

That left the rows that arrive over 2 s after the last trace, and the manual asked for a drop after every load. But a plain `mysqldump | mysql` is an ordinary restore, so the feed had to see the load itself.

**Second fix.** Such a dump opens by saving `sql_log_bin` in `@MYSQLDUMP_TEMP_LOG_BIN`, and turning it off. The Performance Schema shows both steps. These times are from MySQL 8.4, with 500 connections and 9,000 digests.

| question | time | result |
| --- | --- | --- |
| How often has `SET @@SESSION.SQL_LOG_BIN= 0` run, in this database or none? | 0.4 ms | **Chosen**, each round, as part of the epoch. It also tells of a load that ran while no reader did. Digests heed capitals, so other tools' statements do not count. |
| The same, in any database | 25 ms | The server prints every digest to answer. |
| Does a session have the dump's variable, and logging off? | 1.1 ms | **Chosen**, before each epoch, which waits until none has. |
| Has any session logging off? | 32 ms | It would cover every loader. But monitoring agents keep logging off for good, and would stop the feed. |
| Do a table's counts of written rows pass those in the log? | | Not built. Rollbacks and open transactions count too. |

The count is of the second line, which is recorded once logging is off. Counting the first would leave a moment in which the count had risen and no loader showed.

**Third fix.** A loader that starts in another database, and comes to ours by `USE`, was still missed. So the epoch now has the count in *every* database, the 25 ms question. It is affordable because it is seldom needed: a load reaches our database only by beginning there, which the quick count shows, or by a change of database, which `Com_change_db` shows. The slow count is taken when either has moved, and every 10 s so that readers agree on the epoch.

Some apps change database all the time. There the reader rests for fifty times as long as the count took, but at most 0.7 s, and dates its evidence by the last count. By the times above, that is at most 3.6% of a core for each reader.

**Cost.** Three more grants on MySQL, two more queries a round, and no lasting hits during a load into any database of the server.

**Fourth fix.** A server with varied SQL fills its table of 10,000 digests by itself, and a dump of rows alone then left 40 of 60 keys stale. Once `Performance_schema_digest_lost` has moved, the epoch also has the count of `LOCK TABLES`, which a dump runs before it writes each table. On such a server, a backup that locks tables drops the entries too. Stopping the feed instead would have cost a default server all its hits.

**Assumed.** While the table of digests is full, a dump of rows alone was not made with `--skip-add-locks` or `--compact`.
With the Performance Schema off, the server keeps nothing that tells of a load's end. A write that the user keeps out of the log by other means stays the user's to declare.

**Tests.** `BinlogDumpTest`, five of whose cases failed without the second fix, and two without the third; its `aDumpIsSeenThoughTheTableOfDigestsIsFull`; `BinlogUnloggedTest.aViewThatADumpReplacesResetsTheFeed`, `aFunctionThatADumpMakesResetsTheFeed` and `aDumpOfRowsAloneResetsTheFeedByItsGtids`.
