# With a JDBC escape in the query, one bad row failed its batch

**Found by** an independent, model-run test of the repairs to the connectors.

**Showed as** 490 of 490 good keys failing with a syntax error, from a query with `{fn abs(cents)}`. It was never released.

**Cause.** [A fix for bad rows](bad-rows-time-out-good-keys.md) gave the query to PL/pgSQL with its escapes still in it, and took each
error there for the key's own.

**Fix.** That fix is [undone](bad-row-plans-every-key.md).

**Test.** `MigrationTest.aBadRowFailsAloneInAQueryWithAJdbcEscape`.
