# Tests missed an eviction that had committed with its write

**Found by** CI, where two tests of `AppSetupsTest` found no row in the change table for a write's transaction.

**First guess, wrong.** The insert waits only 0.1 s for a lock, so a loaded machine might have sent the row apart from its write. No run logged that.

**Cause.** The tests took the change table for a record. A new table's first reader makes the head row, with its own snapshot as the oldest that is kept, and then deletes all earlier rows. An app that writes before that reader has connected loses its row within a round.

**How it was shown.** A trigger copied each row. An app wrote as it started, 40 times, on three cores that four busy loops shared, and the table was read after the first pruning. The copy had the row in the write's transaction 40 times. The change table had lost it 39 times: just those in which the head's snapshot saw the write.

**No harm to an app.** No feed has a position from before the head row, so no entry is renewed across such a write.

**Fix.** The tests read the copy, `EvictionHistory`, and assert the same. Four more tests of that class had the race. Those of other classes wait for a renewal first, which needs the head row, or already read a copy.
