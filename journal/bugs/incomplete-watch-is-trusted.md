# A watch that omits a table is trusted

**Now an assumption. Found by** a model-written review of the limits in 0.7.0's manual.

**Shows.** A write to a table that the method reads, and that `watch` does not list, is missed for `time-to-live`.

**Cause.** A cached method is any code, and tailblame sees only its key and its result. Two methods that differ only in a second table look alike until that is written, so the only full cure is to renew neither.

**Why it is an assumption.** It is a false declaration: `watch` is the user's list of the tables that a method reads, and the manual has always said to list them all. A change table and the binary log take the same list on trust.
It is not true that no cache could ever know. A cache could catch a plain query on the method's own thread, or run the method again and compare. But no such check can prove a list complete, since a method may read another table only for some keys, through a function, on another thread or through a service.

**Weighed, not built.** A proxy around the app's `DataSource` would show a load's SQL, but would be in the way of every write, and would need a parser for views and functions.

**Tried, and not kept.** Before a load's transaction committed, it read its tables from PostgreSQL's `pg_locks`, and was not renewed if one was unwatched. That cured one of three loads. A load with no transaction, which is the usual kind, stayed stale, as did one that read on another thread. It also puts a query in the app's transactions.

**Test.** `AppSetupsTest.aValueFromATableThatItsWatchOmitsIsNotRenewed`, expected to fail.
