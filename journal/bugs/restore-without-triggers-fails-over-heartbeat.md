# A restore that disables triggers failed over the heartbeat and the probe

**Found by** [the matrix of dumps](../postgres-dumps.md).

**Cause.** A dump of rows has the rows of the replicas' heartbeat and of Debezium's probe, and so does the database, under a primary key. A trigger skips such a row, but `--disable-triggers` turns it off.

**Fix.** Checks run even then. Each table has a check whose function deletes the table's own copy of the row. It acts only while that trigger is disabled, and never on a subscriber. The statement's text, which an earlier plan needed, plays no part.

That puts the probes' count back. The feed takes a count that it has seen for a repeat, so it would not notice lost events until the count had caught up. The function therefore also runs a `REVOKE` that changes no right, but rewrites the table's row in `pg_class`. Readers of either release watch that row, and start a new history.

| passed over | why |
| --- | --- |
| No primary key | Release 0.9.0 writes by `ON CONFLICT`. |
| A deferrable key, which a disabled trigger would not enforce | `ON CONFLICT` refuses one, and the index would be left with duplicates. |
| An empty parent with the key, and a child with none | An older `--clean` dump could not drop the parent. |

**Cost.** The SQL must be run again, and then locks out the table's readers once, for a moment. After such a restore a replica looks late until the next beat. Each probe costs a look in `pg_trigger`. While the probe's trigger is disabled, probes fail and the feed vouches for nothing.

**Test.** `RestoreTest.aDumpRestoresWithAHeartbeat`, whose form with no triggers was expected to fail, `aHeartbeatGoesOnWhileTriggersAreDisabledAndSoDoASubscribersUpdates`, and `ProbeTableTest.aDumpThatDisablesTriggersLoadsAndPutsTheCountBackOnlyInANewHistory`.
