# A few bad rows timed out most good keys

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 79% of good keys timing out, when one row in 50 divided by zero and the database was 5 ms away.

**Cause.** A failed batch is halved again and again on one connection, at two round trips a step. A good key is worked out again in each
half that it shares with a bad one.

**Open.** Only keys with several rows are mended: the first result names them. A query that gives null for a bad row avoids the rest.

**Tried and failed.** A PL/pgSQL block that searched for the bad keys [was too slow for a slow
query](bad-row-search-times-out-slow-query.md). One that ran each key alone [was too slow for a join](bad-row-plans-every-key.md), and
[failed on JDBC escapes](jdbc-escape-bad-row-fails-all.md). Each failed whole pages on an idle database nearby, so both are deleted.

A third had the server send a notice as it began each key, so that an error named its key and halving was not needed. Lookups of good keys
that failed went only from 83% to 65% (one run each), since each failure still costs a rollback, and each batch a check of the query. It was
not kept. No search that learns only whether a batch failed can do well: five bad keys in 100 take at least 27 tries.

**Test.** `MigrationTest.severalBadRowsCostTheirBatchFewRoundTrips`, its two twins and `afterABadRowEachKeyIsWorkedOutOnceMore`, which are expected to
fail, and `keysWithSeveralRowsCostTheirBatchFewRoundTrips`.
