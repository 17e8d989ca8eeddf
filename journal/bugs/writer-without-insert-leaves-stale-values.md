# A writer that could not insert its evictions left others stale

**Found by** the project itself, as a known issue.

**Showed.** After an instance lost its right to the change table, its writes committed and other instances kept the old values.

**Cause.** A failed insert must not fail the write, and the table was the only way to tell the others.

**Fix.** An instance with an eviction that is a second overdue holds an advisory lock, which takes no right. Every instance looks at that lock four times a second, and drops all its entries each second while it is held.

**Weighed, not built.** Readers could check their own right to insert, but a writer may have another user, and inserts fail for other reasons too.

**Cost.** Four small queries a second from each instance. A writer that crashes within that second still loses its eviction, and a reader that has lost its spare connection does not see the lock.

**Test.** `AppSetupsTest.aWriterThatHasLostItsRightToEvictLeavesNoStaleValue` and `LateEvictionsTest.aMysqlWriterWhoseEvictionsAreRefusedLeavesNoStaleValue`.
