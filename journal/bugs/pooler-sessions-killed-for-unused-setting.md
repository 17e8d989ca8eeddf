# A setting in the server's own file had a pooler's sessions ended

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 50 sessions ended, and pages failed, at each start and each `ALTER ROLE`. It was never released.

**Cause.** [A fix for removed defaults](pooler-keeps-removed-default.md) suspected any value that no default accounted for.

**Fix.** A session is ended only after a default was seen to go.

**Cost.** See there.

**Test.** `DefaultsTest.noPooledSessionIsEndedUnlessADefaultIsRemoved`.
