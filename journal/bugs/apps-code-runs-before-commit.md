# The app's getters and resolvers ran inside its transaction

**Found by** the project itself, after [two](early-key-lookup-loses-inner-commit.md) [bugs](late-resolver-rolls-delete-back.md) had lost writes in that way.

**Showed.** A key's getter, `toString` and `hashCode` ran before the commit, and a resolver ran twice. Code that throws there can doom a transaction that commits with Caffeine.

**Cause.** `EarlyEvictions` was a second copy of Spring's interceptor. Each fix had barred one more way to reach the app's code.

**Fix.** It now lists what is allowed. Its caches are those that Spring's interceptor was given, and a `beforeInvocation` key is the one that Spring evicted. It evaluates only literals, arguments, operators and argumentless methods of the JDK's plain values, and properties whose getter's bytecode just returns a field, which it reads itself.
For anything else the commit carries a [hold](audit-commit-clears-cache.md), and Spring gives the key.

**Weighed, not built.** Evaluating nothing is simpler. But each write would take a second transaction, and each checked exception would empty its cache, since Spring commits then and gives no key. Reading no fields would do the same to the usual key, `#product.id`.

**Cost.** A key such as `#order.total()` that computes its value, or the id of a Hibernate proxy, takes three rows and a queued transaction, where it took one row. If its method throws and still commits, or runs at start-up, the whole cache is evicted.

**Test.** `UnknownKeysTest.theAppsCodeRunsOnlyWhenItWouldWithCaffeine` compares every call of the app's code on both caches. `PlainExpressionsTest` has the expressions.
