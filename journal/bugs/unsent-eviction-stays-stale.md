# An eviction that cannot be inserted leaves other instances stale

**Found by** the model that wrote the [queue of evictions](../evictions-beside-writes.md), as a cost of that design.

**Shows.** A writer loses its right to insert in the change table, while other instances can still read it. Its writes commit, and they keep old values until the right is back or `time-to-live` passes. The writer's log says that evictions are waiting.

**Cause.** The table is the only way from one instance to another. 0.7.0 failed the write instead, which is worse: the cache must not harm what it stands in front of. A table that is missing stops its readers too, and so is safe.

**Fix, cost and test.** See [the flag that such a writer raises](writer-without-insert-leaves-stale-values.md), and [what a crash still loses](last-unsent-write-is-missed.md).
