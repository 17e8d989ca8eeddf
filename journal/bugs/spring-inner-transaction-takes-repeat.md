# An inner Spring transaction took the repeat

**Found by** an independent, model-run follow-up of leads on the Spring starter.

**Showed as** an old price still served 20 s after the outer commit, when a change was announced inside a `REQUIRES_NEW` transaction or another manager's.

**Cause.** Spring takes hooks only for the innermost transaction, which need not hold the write. By reading, a JTA transaction that Spring only joins had the same fault: `afterCommit` comes before the real commit, and the later `afterCompletion` was skipped.

**Fix.** The starter listens to every transaction manager that is a bean, hooks each transaction as it begins, and repeats a change at the end of every one that the thread is in, on both callbacks. Spring offers no way to reach an outer transaction of a manager that is not a bean. The thread's stack shows one, so the change is then repeated four times a second until the thread has left it, for up to 5 minutes. One that is also begun and committed by hand is [a commit that the cache cannot see](known-S3-change-before-commit.md).

**Cost.** A small object for each transaction, and one more repeat. A manager that is not a bean costs a look at the stack for each transaction that announces a change.

**Test.** `NestedTransactionsTest`.
