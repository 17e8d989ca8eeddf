# A Kafka record that arrives after a restore brings the undone value back

**Found by** an independent, model-run test of [the fix for replayed records](relay-replay-revives-restored-values.md).

**Showed as** 20 of 20 keys with a value that the database did not hold, for all 15 s that were watched. Ten had been written again since the restore. It takes `value_versions`, and a producer that is held up across the restore.

**Cause.** Only records from before a reader's first probe lost their values. A later one has a higher version than the restored row, so servers took it.

**First fix, in 0.8.0.** Records only named their keys for 3 minutes after a reading began, which is a Java producer's default `max.block.ms` and `delivery.timeout.ms` together.
A record that was republished later still brought its value back. The audit's `event-values` showed 1,790 stale reads. We argued that no wait closes that, since the record of an undone write looks just like that of a new write.
That was true, and the wrong conclusion was drawn: the records can be made to differ.

**Fix.** The writer reads a token in its transaction, and the record keeps it. The token is the server's run and a count that only rises within that run: the transaction's id on PostgreSQL, and `UUID_SHORT()` on MySQL and MariaDB.
A reading notes the count as it begins, just after it has read the database's identity. It carries a value only if the record's token has the same run and a higher count. Such a write committed after the identity was read.
So a restore that undoes the write comes later too, changes the identity, and ends the reading. `LateRecords` and its wait are gone.

| other token | why not |
| --- | --- |
| The feed's own identity of the database | Each write would read the catalog, and on MySQL the global status too. The writer would need the feed's list of tables, and the same rights. |
| A row that the feed rewrites at each new history | It needs a table, a grant and a set-up step, where the feed now only reads. |
| The server's run alone | A dump that is loaded in place keeps the run. |
| The database's clock | It can step back. |
| The position in PostgreSQL's log | Some hosted services withhold that function, and every Kafka feed's look would then fail. |
| The record's timestamp | A service that sends a record again gives it a new timestamp. |

PostgreSQL's run includes the time at which its statistics were reset, since recovery from a backend's crash can use transactions' ids again.
`UUID_SHORT()` starts from the second in which the server started. A first test restarted MariaDB within the second of its start, and got a count again. So the count assumes that a server's next start has a later second on its clock. The feed's identity already assumed that the second differs.

A record that names `{}*` may tell of writes that were undone in a way that the identity does not show, and partitions are not ordered. So the reader then forgets the values that other partitions hold, and takes a new count at its next look.
Publishing those values first, as 0.8.0 did for a feed with no database, is not enough: a server that lags gets one batch of each partition at a time.
A server can move, just then, to a relay that has yet to read that record. That relay's answer waits for the record, so it now leaves out its values if such a record came meanwhile. The manual still asks for a record of each row that is put back.

**Cost.** One query in each write's transaction, which can share a round trip with the write. With `pgbench` on PostgreSQL 15, it took 0.11 to 0.13 ms with its own round trip, beside 0.13 to 0.14 ms for the update of one row. A writer that sends no token gets no carried values, and the feed's log says so once.
A feed with `restores_announced` and no database carries no values: a reader that starts after the announcement has nothing to compare a token with. In return, values are carried from a reader's first second, not after 3 minutes.

**Test.** Kafka's `CarriedValuesTest`, MySQL's `HistoryTokenTest`, and the audit's `event-values`. That trial's writers keep each write's token, and its wait of 3 minutes is gone, so values are now carried through all its faults. With seed 1 it had no stale read in 1,733,211.
