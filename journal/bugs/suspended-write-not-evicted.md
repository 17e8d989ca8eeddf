# A write in a NOT_SUPPORTED scope could lose its eviction

**Found by** the project itself, as a known issue.

**Showed.** First, other instances gave the old value for as long as the evicting method ran. Once the evictions were repeated from 50 ms on, a crash before the first repeat, or during a long statement, still left the old value for good.

**Cause.** Such a statement commits by itself, and Spring has no hook for it.

**Not a false declaration.** The manual had asked only that writes go through an evicting method, and this one does.

**Fix.** A hold commits before the transaction is suspended. Twice a second the evictions are sent with that hold's release and the next hold. A crash leaves the last hold open, so readers renew nothing for 10 s, and then drop the cache. The same `Forewarning` covers [a refused eviction](last-unsent-write-is-missed.md), and readers of 0.8.0 understand its rows.

**An earlier objection** was that the wait for that commit needs a limit, past which the eviction is lost as before. Past the limit the writer now shows the unsent flag instead.

**Cost.** Spring suspends alike for `REQUIRES_NEW`, and gives no sign of which it is until afterwards. So an evicting transaction that writes an audit row waits for one more commit, once. That made such a write [1.1 to 2.2 times as slow](../spring-on-the-binary-log.md#a-move-on-real-processes).

**A slow statement** was still missed, if the database finished it over 10 s after its client had died. Readers now [follow it to its end](../writes-that-outlast-warnings.md). That entry also has what is left.

**Tests.** `BesideCaffeineTest.aHoldHasCommittedBeforeAScopeThatSuspendsItsMethodsTransactionBegins`, `AppSetupsTest.aWriteOutsideItsTransactionIsSeenThoughItCommitsSecondsAfterItsWriterIsCutOff` and `LateEvictionsTest.eachWriteIsSeenWhileItsMethodsTransactionIsSuspended`. The first replaces a test that wanted the eviction in the statement's own transaction, which only a trigger can give.
