# Harmless statements emptied the cache

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** all 500 keys fetched again after each of 5 statements, such as `SET STATEMENT ... FOR flush table`.

**Cause.** The judge did not look past that prefix, and matched `select`, `view` and `rename` anywhere.

**Fix.** It skips the prefix and quoted text. A statement about a table or an index defines no view, and renaming a column or an index is no rename of a table.

**Cost.** None.

**Test.** Seven rows of `LoggedStatementTest.aStatementIsJudgedByItsWords`.
