# A dump of rows alone stops at a MySQL change table

**Found by** a model's check of MySQL for [the fault that PostgreSQL had](data-only-restore-fails.md).

**Showed as** error 1062 when the head table's rows are inserted again, as `mysqldump --no-create-info` does. The client stops there, so tables that sort later are not loaded. The table of heartbeats has the same kind of key.

**Cause.** The user empties their own tables, and ours keep their rows.

**Open.** No fix has been tried. A MySQL trigger cannot skip a row, and the head needs its key for row locks. The likely cure is a database of their own for these tables, which is a new format.

**Test.** `WithAndWithoutTest.aDumpOfRowsAloneLoadsBackIntoItsDatabase` is expected to fail.
