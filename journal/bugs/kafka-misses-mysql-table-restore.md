# A Kafka feed missed the restore of one MySQL table

**Found by** an independent, model-run test of the fixes to the Kafka feeds. 82 of 93 reads were stale after `IMPORT TABLESPACE`, and 91 of 95 after `TRUNCATE` and a load.

**Cause.** The database's identity had each table's time of creation, which neither changes.

**Fix.** It also has the server's counts of `TRUNCATE`, `ALTER TABLE` and `RENAME TABLE`. InnoDB's ids would be exact, but need the right `PROCESS`.

**Cost.** Any such statement on the server drops the entries.

**Test.** `MysqlIdentityTest`.
