# A virtual key column named no key

**Found by** an independent, model-run test of the SQL databases. 10 of 10 updated keys stayed stale.

**Cause.** PostgreSQL gives triggers null for a virtual column.

**Fix.** The script and the feed run one query for faults, which refuses it.

**Cost.** The column must be stored.

**Test.** `ChangeTableTest.aVirtualKeyIsRefusedByTheScriptAndTheFeed`.
