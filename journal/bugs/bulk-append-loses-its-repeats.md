# A large append lost its repeats

**Found by** a model-run review of the fixes, and shown by an independent, model-run test of the Java API. It was never released.

**Showed as** old prices served for 10 s after a commit, which came 3 s after 200,000 keys were announced.

**Cause.** When the repeats outgrew the log's size, the oldest were announced once, at once, and forgotten.

**Fix.** A key that has no room is stood in for by every key: the log answers each reader with a reset, and the reason, until that key's last repeat would have been due.

**Cost.** While over about 110,000 distinct keys are announced in 10 s, the default log renews nothing. `appendCommitted` is not counted.

**Test.** `ChangeLogTest.aLogWithMoreKeysToRepeatThanItCanHoldRenewsNothing` and `RepeatsTest`.
