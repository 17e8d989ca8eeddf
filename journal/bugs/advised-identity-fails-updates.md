# On PostgreSQL 18, the advised replica identity failed updates once a generated column was added

**Found by** an independent, model-run test of the connectors. 10 of 10 writes failed.

**Cause.** The advice was always `REPLICA IDENTITY FULL`.

**Fix.** From version 18 it prefers a unique index, and a new publication publishes stored columns.

**Cost.** A table with no such index still cannot take a virtual column, as the manual now says.

**Test.** `CatalogTest.aGeneratedColumnThatIsAddedAfterTheAdviceFailsNoWrite`.
