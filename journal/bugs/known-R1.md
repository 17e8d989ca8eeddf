# Two unnamed fleets served each other's values

**Found by** an independent, model-run test of the operator's tools, from a risk that the journal had recorded.

**Showed as** 200 of 400 reads with the other fleet's value. Both fleets had one secret and no controllers, and staging's seed was the address of production's first server, which listed no seeds. Through `FleetMember.join` it was 107 of 200.

**Cause.** Having nothing to compare counted as a match. So did a name at only one end, and a cell that was joined with no fleet at all.

**Fix.** A link that carries values needs a positive match: the same name or, if neither end has one, a controller in common or the same list. A process with a name links only with those of that name. Two unnamed fleets that list the very same machines are still one by every sign, and so are an unnamed server and whatever controller or relay it reaches through a tunnel.

**Cost.** A cell whose first server lists no seeds must now have a name, or give that server the seeds too. A running fleet is split while it takes a name. No format changed.

**Test.** `TwoFleetsTest.aServerWithNoSeedsHoldsTheAddressOfStagingsSeed` and `onlyOneOfTwoFleetsWithTheSameSeedsHasAName`, and `UnknownFleetTest`.
