# Raising a bound brought dropped values back

**Found by** an independent, model-run test of cells and zones under faults. Keys of a backend with no feed were dropped, and `max_staleness` was then raised from 1m to 10m. Ten seconds after the drop, two peers served 200 and 132 of 200 dropped values.

**Cause.** A drop only moved an entry's date back by the bound of the moment. Under any longer bound, the entry was fresh again.

**Fix.** One code of the stamp marks a value as replaced. `Reading.satisfies`, which every reader passes, gives such a value only the usual lease. The backdating is gone.

**Also considered.** Removing the entry would have made a hot key of a slow backend miss on every server after each drop.

**Test.** `ReplacedValuesTest.aRaisedBoundRevivesNoDroppedValue`.

**Cost.** One of the 128 codes for a span of renewal.
