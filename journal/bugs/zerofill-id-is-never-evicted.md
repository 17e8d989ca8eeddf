# A watched ZEROFILL id was never evicted

**Found by** an independent, model-run test of the clients and connectors.

**Showed.** 61 of 61 later reads were old.

**Cause.** The trigger printed `000017`, and the entry's id was `17`. JDBC describes such a column as a plain integer.

**Fix.** `WatchedIds` asks MySQL for the column's full type.

**Cost.** A cache that watches such a column lasts under 2 s.

**Test.** `AppMysqlTest.noIdIsRenewedIfItsColumnIsPaddedWithZeros`.
