# A setting that the query could not read failed every pooled lookup

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 1,555 of 1,585 lookups refused, where the app used `SET LOCAL` for a policy that did not apply to the query.

**Cause.** A [fix for a pooler's leftover settings](other-clients-set-local-changes-values.md) took every policy behind a view, and every table that is named like a word of the query, to be read.

**Fix.** That fix is undone.

**Cost.** The bugs that it fixed are open.

**Test.** `BystanderTest.anAppThatKeepsSettingItsTenant`.
