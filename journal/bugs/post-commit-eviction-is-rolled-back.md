# An eviction from a post-commit listener was rolled back

**Found by** a model-run test of plain Spring apps.

**Showed.** With `auto-commit=false`, 86 of 86 reads on another instance were old.

**Cause.** Hibernate runs such a listener after the database's commit and before Spring's hooks. The row went in a new transaction, which the pool rolled back.

**Fix.** Each eviction that comes during the commit is queued too. If JPA says that it has committed, no row is inserted on its connection, which the session may keep.

**Cost.** An eviction from a flush's callback is sent twice.

**Test.** `SettingsMatrixTest`, with `auto-commit=false`.
