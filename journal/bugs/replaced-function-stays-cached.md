# Values stayed cached after their function was replaced

**Found by** a model-run review of the limits that the manual excuses. 300 of 300 prices kept the old tax.

**Cause.** A feed that does not know the query watched only the functions that the watched tables and their views use.

**Fix.** Every such feed sums all the database's functions, but for triggers' and temporary ones. See [the shared proof](../postgres-shared-proof.md).

**Cost.** Making or changing any function drops those backends' entries once.

**Test.** `PostgresMigrations.thatChangeValues`, which each of four feeds' tests runs.
