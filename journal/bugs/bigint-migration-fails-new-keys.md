# A widened key column failed every large key

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 100 of 100 lookups of key 2147483648 failing after the column became `bigint`, for as long as the connection lasted.

**Cause.** A connection learned the key's type once.

**Fix.** It learns the types again every 10 s, after an error, and at most four times a second for a key that does not fit. A batch whose
error came of a change of type is run again.

**Cost.** See [partitions](partitions-fill-lock-table.md).

**Test.** `MigrationTest.aWidenedKeyIsServed` and `aChangeOfTypeFailsNoFetch`.
