# One edit while the jars were away ended all later edits

**Found by** an independent, model-run test of the operator's tools.

**Showed as** An edit that was neither applied nor logged, with `tailblame_file_in_force` at 1, and every later edit ignored.

**Cause.** Each edit looked for the source types again, which opens the jars by their paths. That threw an `Error`, which the watcher did not catch, so its executor cancelled it. A name's resolver ended likewise at any failure but an unknown host.

**Fix.** The types are found once. The watcher reports any failure and tries again, and so does the resolver.

**Cost.** None.

**Test.** `FleetWatcherTest`, and `LinkTest.aLookupThatThrowsIsTriedAgain`.
