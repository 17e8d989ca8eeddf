# The set-up never got its locks while transactions of 0.3 s overlapped

**Found by** an independent, model-run test of the fixes to PostgreSQL's set-up. It failed after 30 s. This was never released.

**Cause.** The fix of its deadlock gave each lock an equal part of half a second.

**Fix.** Each lock gets what is left of 0.8 s. The error names a setting for a longer wait.

**Cost.** A write may wait 0.8 s. Writers that always overlap for longer need the setting.

**Test.** `HarmlessSetupTest.theScriptOutwaitsWritersWhoseTransactionsAlwaysOverlap`.
