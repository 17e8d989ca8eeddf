# Values read under a policy that was made and dropped unseen stayed cached

**Found by** an independent, model-run test of the SQL databases. 10 of 10 rows stayed "not found" after the relay restarted.

**Cause.** The catalog ended as it began, so the epoch did too. A table that briefly hides the watched one is a twin.

**Fix.** A source's own change table puts 12 bits of the `CatalogSum` in its epoch. A fetch that sees another sum is not renewed. **It is still open for a separate feed**, whose source takes no sum.

**Other tries.** The first fix passed its test and not the real case, since the fleet file's wiring hid the feed's position from the source. `ChangeTableFleetTest` now covers that.

**Cost.** Each fetch takes the sum. One such change in 4,096 goes unseen, and the rest of the epoch's hash has 26 bits, not 38.

**Test.** `TableModeTest.whatWasReadUnderAChangeThatNoReaderSawIsNotRenewed`; open: `ChangeTableTest.aPolicyThatComesAndGoesWhileNoReaderRunsStartsAnEpoch`.
