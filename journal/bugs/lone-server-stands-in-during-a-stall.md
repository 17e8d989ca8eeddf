# A 3 s stall of Redis dropped a lone server's entries

**Found by** an independent, model-run rerun of an older bug's script.

**Showed as** 1,000 of 1,000 unchanged keys fetched again, with two healthy relays. 0.8.0 fetched none.

**Cause.** A stand-in that reads its feed in advance may be asked whenever the relays' evidence is old. A lone server reads nothing in advance, but was listed all the same. Being asked made it open the feed, and its new reader could only answer with a reset.

**Fix.** A feed counts as read in advance only if it has two stand-ins.

**Test.** `StandInsTest.aBackendsStallDoesNotMakeALoneServerStandInForRelaysThatAnswer`.
