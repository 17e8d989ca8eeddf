# Two unnamed fleets served each other's values

**Found by** an independent, model-run test of the operator's tools, from a risk that the journal had recorded.

**Showed as** 200 of 400 reads with the other fleet's value. Both fleets had one secret and no controllers, and staging's seed was the address of production's first server, which listed no seeds. Through `FleetMember.join` it was 107 of 200.

**Cause.** Having nothing to compare counted as a match. So did a name at only one end, and a cell that was joined with no fleet at all.

**Fix.** A link that carries values needs a positive match: the same name or, if neither end has one, a controller in common or the same list. A process with a name links only with those of that name.

**Open.** Two unnamed fleets that share a secret and list the very same machines are still taken for one, and so are an unnamed server and whatever controller or relay it reaches through a tunnel. Take two servers with one file, whose backend is at `127.0.0.1:8080`. In one history that is a proxy to the same service on both machines, and they are to fetch each key once between them. In the other it leads to staging on one of them, and they must share nothing. Every setting, address and message is the same. Only pooling nowhere would be right in both. Asking for a name would not do, since a copied file copies the name.

Where the backend is a DNS name, the servers could compare what it resolves to. That was not built. It would split one fleet whose servers get different answers, as behind a zonal or weighted balancer, and multiply that backend's load. Nor were the feeds' epochs compared. A backend may have no feed, two such fleets list the same relays and so see one epoch, and a sound fleet has two for a moment at each restart of a backend, just when it needs its pool most.

**Cost.** A cell whose first server lists no seeds must now have a name, or give that server the seeds too. A running fleet is split while it takes a name. No format changed.

**Test.** `TwoFleetsTest.aServerWithNoSeedsHoldsTheAddressOfStagingsSeed` and `onlyOneOfTwoFleetsWithTheSameSeedsHasAName`, and `UnknownFleetTest`. `TwoFleetsTest.unnamedFleetsWhoseFilesListTheSameMachines` is expected to fail.
