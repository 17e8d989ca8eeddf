# Two nested empty scopes of templates are taken for a transaction

**Open. Found by** a model-written review of the tests that 0.7.0 marked as expected to fail.

**Shows.** A change inside two `NOT_SUPPORTED` templates is repeated four times a second until they end. That costs hits, and gives no wrong answer.

**Cause.** Compare two threads. One is in an empty scope, then an empty scope, then a transaction. The other is in a transaction of a manager that is no bean, then an empty scope, then a transaction.
Spring tells no listener of an empty scope, or of that manager. The middle scope moves everything that the outer one had bound into a local variable of `TransactionTemplate.execute`. So both threads show the same events, bound state and stack, and the second must be watched or it serves stale values.

**Weighed, from Spring's source.** A proxy around each manager bean would see its empty scopes. But the manager's methods are final, so the proxy could not be injected by class, which would stop apps.

Watching only once a manager that is no bean has been seen would mend this case. But in the other thread nothing ever sees that manager, so its stale values would come back.

**Test.** `NestedTransactionsTest.twoEmptyScopesOfTemplatesAreNotWatched`, expected to fail. `aTransactionThatATemplatesEmptyScopeHasSuspendedIsWatched` is the other thread.
