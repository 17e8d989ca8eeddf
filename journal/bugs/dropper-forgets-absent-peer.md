# The server that dropped a key served its old value once its link to the key's home had closed

**Found by** an independent, model-run test of the core and the cluster. It was never released.

**Showed as** 26 of 200 old values on the dropping server, 11 s into a cut, after a change that the feed omitted.

**Cause.** It [kept a dropped key from the pool](dropper-takes-old-value-back.md) until every peer had heard, and a server whose link has closed is no peer. A third server had
meanwhile taken the old value from the home.

**Fix.** The home now hears through [deputies](restarted-dropper-forgets-drops.md). No server takes a stored value from one that it knows to be overdue to hear a drop. The list of dropped keys, and
the reckoning of when all had heard, are gone. For 3 s after a drop, which covers what was handed out before the home heard, its server takes only a later fetch.

**Left at the time.** A home that neither the dropping server nor its deputies can reach may still hand the old value round, by way of a server that can. The dropping server cannot tell that from a home
that has crashed, and keeping its keys from the pool whenever one has [fails lookups](dropped-keys-bypass-pool.md).

**Cost.** Until an overdue peer has caught up, which takes a round trip once it answers, its keys of that backend are fetched by their askers.

**Test.** `DropNewsTest.theDropperTakesNoOldValueBackOnceItsLinkToTheHomeHasClosed` fails if no drop is lodged for a server that has left, and `theDropperTakesNoOldValueFromAHomeThatAnswersBeforeItHasHeard` if an overdue peer's values are taken.
`theDropperTakesNoOldValueBackWhenTwoMoreServersCannotReachTheHome` is expected to fail.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
