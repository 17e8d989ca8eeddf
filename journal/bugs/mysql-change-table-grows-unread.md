# A MySQL change table grows while no reader runs

**Found by** a model-run review of the limits that the manual excuses.

**Cause.** Only a reader's seal deletes rows.

**Open.** PostgreSQL's triggers prune their table. To do that here, or only to stop inserting, a trigger must first read how old the backlog is. A trigger with one plain `SELECT MIN(id)` was tried, under two writers of different rows.

| server | harm |
| --- | --- |
| MariaDB 10.11, with its default `binlog_format` | The read took a lock, so the second writer waited for the first one's commit. |
| MySQL 8.4, and MariaDB with `binlog_format = ROW` | The read began the writer's snapshot. The writer's own later `SELECT` missed a row that had committed since. |

Both are worse than the growth. An event could call the seal, but MariaDB's scheduler is off by default, and a promoted replica's events are disabled. That was not built.

A trigger could also insert only while a reader holds a named lock, which reads no table. But every pause of the readers would then drop the entries, and a reader of 0.8.0, which takes no such lock, would miss every write. [The binary log](../binlog.md) has no table to grow.

**Test.** `WithAndWithoutTest.rewritingTheSameRowsForDaysTakesNoMoreRoomThoughNoReaderRuns` is expected to fail.
