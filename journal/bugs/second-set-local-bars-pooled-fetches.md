# Another client's second SET LOCAL failed pooled lookups

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 1,075 of 1,625 lookups refused, although a new session would have served them.

**Cause.** A [fix for a pooler's leftover settings](other-clients-set-local-changes-values.md) ended sessions only once, and after that refused.

**Fix.** That fix is undone.

**Cost.** The bugs that it fixed are open.

**Test.** `BystanderTest.anAppThatKeepsSettingItsTenant`.
