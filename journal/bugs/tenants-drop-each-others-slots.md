# Backends that differed only in their user dropped each other's slots

**Found by** an independent, model-run test of the connectors and clients.

**Showed as** unchanged entries being fetched again after a restart of the only relay.

**Cause.** A slot's name held the `role` field but not the user who stands in for it. Each feed took the other's idle slot for an outdated
one of its own.

**Fix.** The name holds the user that the query runs as. A feed that loses the race for an idle slot now also tries another, and does not
start afresh; that part has no test.

**Cost.** None. A restart of PostgreSQL [drops entries in any case](pg-restore-behind-relay.md).

**Test.** `RestartTest.aFeedLeavesAloneTheSlotOfOneThatDiffersOnlyInItsUser`.
