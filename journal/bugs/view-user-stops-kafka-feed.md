# A MySQL user that could read only a view stopped its Kafka feed

**Found by** an independent, model-run test of the fixes to the Kafka feeds. 40 unchanged keys took 320 fetches in 12 s. It was never released.

**Cause.** The database's identity needed a base table that the user could see.

**Fix.** A view will do. The identity then has the server's count of `CREATE TABLE`, since the tables behind the view may be hidden.

**Cost.** With a view, any new table on the server drops the entries, unless `tables` lists only base tables.

**Test.** `MysqlIdentityTest`.
