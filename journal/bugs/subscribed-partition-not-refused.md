# A partition of a subscribed table was served

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** an old price served for all of the 10 s watched, from a partition whose parent a lagging subscription filled.

**Cause.** `pg_subscription_rel` may list only the parent. The proof, the fingerprint and the fetch each looked for the table itself.

**Fix.** All three also look at its ancestors. The fetch looks at descendants too, since it no longer locks every partition.

**Cost.** None.

**Test.** `SubscriptionTest`.
