# A fleet's 33rd cell heard no drops

**Found by** an independent, model-run test of routing. That cell served a dropped value in 40 reads of 40.

**Cause.** A map has room for 32 cells, so cells formed groups of 32, with no link between groups.

**Fix.** There are no groups. Each map names the next 31 cells, and peers name the rest sooner.

**Cost.** Each server of such a fleet links to every other, up to 4,096.

**Test.** `CellPlanTest.twoMapsNameEveryCellThoughOneCannot`.
