# A few bad rows timed out most good keys

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 79% of good keys timing out, when one row in 50 divided by zero and the database was 5 ms away.

**Cause.** A failed batch is halved again and again on one connection, at two round trips a step. A good key is worked out again in each
half that it shares with a bad one.

**Fix.** A batch that fails runs once more, in a `Sieve`. That is a PL/pgSQL block which reads the batch's usual plan through a cursor, one key's row at a time. An error belongs to the first key with no row yet.
The block keeps the values so far, and opens a new cursor after that key. So the query is planned once for each bad key, and each key is worked out once more at most. The driver's escapes are replaced first.
Keys with several rows need no search, since the first result names them.

These are 20 pages each, through a real server on four shared cores, in one run of each version:

| case | good keys that failed, before | after | median page, before | after |
| --- | --- | --- | --- | --- |
| 5 ms away, 10 bad keys in 100 | 1,024 of 1,800 | 0 | 451 ms | 28 ms |
| 5 ms away, 2 in 100 | 0 | 0 | 342 ms | 29 ms |
| Through PgBouncer, 2 in 100 | 0 | 0 | 75 ms | 11 ms |
| A join of 8 tables, 1 in 50 | 0 | 0 | 200 ms | 80 ms |
| A sleep of 2 ms for each key, 1 in 50 | 0 | 0 | 215 ms | 178 ms |

**Cost.** None for a batch with no error. A query that is broken for every key takes up to four more round trips to fail. A pooler's session keeps PL/pgSQL loaded.

**Open.** A batch is still halved if the block itself fails, as for a user who may not use PL/pgSQL. So is a batch that is [joined to a view](ranked-view-worked-out-for-each-key.md), since a join takes the keys in no order.

**Also considered.** A pipeline of one statement for each key. The driver ends a pipeline with one Sync, so PostgreSQL skips every statement after the first error. It would also plan the query for each key.

**Tried and failed.** A PL/pgSQL block that searched for the bad keys [was too slow for a slow
query](bad-row-search-times-out-slow-query.md). One that ran each key alone [was too slow for a join](bad-row-plans-every-key.md), and
[failed on JDBC escapes](jdbc-escape-bad-row-fails-all.md). Each failed whole pages on an idle database nearby, so both are deleted.

A third had the server send a notice as it began each key, so that an error named its key and halving was not needed. Lookups of good keys
that failed went only from 83% to 65% (one run each), since each failure still costs a rollback, and each batch a check of the query. It was
not kept. No search that learns only whether a batch failed can do well: five bad keys in 100 take at least 27 tries.

**Test.** `MigrationTest`, from `severalBadRowsCostTheirBatchFewRoundTrips` to `aBadRowFailsAloneForAUserWhoMayNotUsePlpgsql`. `badRowsCostFewRoundTripsInAQueryOfARanking` is expected to fail.
