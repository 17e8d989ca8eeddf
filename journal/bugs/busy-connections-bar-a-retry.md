# A retry was given up if every connection was busy at that instant

**Found by** [the audit of 0.9.0](../audit-of-0.9.0.md). `postgres-primary` and `mysql-primary` each lost one lookup on a healthy server, just as another server was cut off from the database.

**Cause.** A lookup whose home has not answered after 65% of the deadline is retried by its own server, if a fetch there would leave at once. That is asked only once.
A database's source has four connections. If all four had a query at that instant, the lookup got no retry and timed out, though a connection came free within milliseconds.

That was read from the code, and shown in simulated time. The audit's record has no server's own state, so it does not prove that its two lookups were lost in this way.

**Fix.** The retry may also wait for the next connection, if the next batch has room for it, and a value has come within a fifth of the deadline.
A backend that hangs for everyone gives no values, so it gets no more retries than before.

| a query takes | lookups lost of 1,500, before | after |
| --- | --- | --- |
| 10 ms | 5 | 0 |
| 20 ms | 16 | 0 |
| 40 ms | 26 | 0 |

**A wrong first version** asked only whether the queue was shorter than a batch. Some sources' batches have no limit, so retries then joined a backlog of hundreds behind `max_fetches`, and started a price.
`WholePagesTest.lookupsThatWaitedThroughAnOutageStartNoPrice` caught that. The queue must now also fit under `max_fetches`.

**Cost.** A key that hangs by itself can now be retried in a batch with other keys, where busy connections would have kept it out. The limit of 64 unsuccessful retries still holds.

**Test.** `SickHomeTest.aRetryWaitsForAConnectionThatIsBusyForAMoment`, which gave that table.
