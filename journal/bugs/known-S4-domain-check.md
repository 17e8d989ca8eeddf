# A domain's new CHECK left old values served

**Found by** an earlier exercise in [wrong answers](../wrong-answers.md), and shown on real processes by an independent, model-run test of
the PostgreSQL connector.

**Showed as** 200 of 200 keys still being served after `ALTER DOMAIN ... ADD CHECK` had made their fetch an error.

**Cause.** Neither the proof nor the fingerprint read a domain's constraints. So a check could also read the clock or a table unseen.

**Fix.** The checks of each type that a value is cast to are proved like the query, and the fingerprint covers `pg_constraint`.

**Tried and failed.** A test that replaced a function inside a check: entries were dropped, but open sessions kept the old body. PostgreSQL
does that in the app's sessions too, and says to add the constraint again, so the case was taken out.

**Cost.** A query that casts to a domain with an opaque check has no feed. One that only reads such a column is followed as before.

**Test.** The domain's lines in `catalog-changes.txt` and `refused.txt`.
