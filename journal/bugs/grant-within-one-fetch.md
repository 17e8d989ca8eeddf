# A grant that came and went within one fetch left its value cached

**Cause.** The catalog was the same before and after the query, so [both sums](undone-ddl-during-relay-pause.md) agreed.

**Fix.** We had thought that this left no trace, and that the only cure was to give no feed to row security or unqualified names. But a session keeps the catalog in caches, so its query can see a change only
by reading the catalog again, and `pg_stat_get_xact_numscans` gives that session's own reads at once. A value is renewed only if twelve indexes, of roles and names, were not read between the sums.
A new session reads them anyway, so a quick query is then run again.

**Cost.** A slow query's first batch on each connection lasts under 2 s. The feed needs `track_counts`. Medians for a batch of two keys, in three alternating runs on two cores of a busy machine, version 15:

| ms | 0.6.0 | now |
| --- | --- | --- |
| Direct | 0.70, 0.98, 0.87 | 0.82, 0.90, 0.87 |
| Direct, while others make temporary tables | 1.02, 0.96, 0.89 | 0.86, 1.02, 0.92 |
| Through PgBouncer | 2.7, 2.6, 2.8 | 2.2, 3.5, 3.1 |

All 40,800 batches were renewable.

**Test.** `UndoneChangeTest.whatWasReadUnderAChangeThatCameAndWentWithinTheFetchIsNotRenewed`.
