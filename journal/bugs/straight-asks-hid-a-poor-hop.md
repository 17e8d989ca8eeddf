# Asks that went straight hid a poor hop from the controller

**Found by** a model's reading of `ReachPlanner`, while it changed the route. No run showed it.

**Cause.** The planner divides the fetches that the pool saves by the misses' first hops. An ask that went [straight to the fleet home](../straight-to-the-fleet-home.md) was counted as a second hop.
In three zones, that left out up to two thirds of the first hops, so a hop that saved 6% could seem to save 18%. It was then kept in a shortage. Only backends that seldom hit go straight, and those are the backends whose hops the planner is meant to skip.

**Fix.** Such an ask travels as one to a cell's home, which the fleet home also is.

**Test.** `SavedHopsTest.anAskThatGoesStraightIsReportedAsItsMissesFirstHop`.
