# A replica that had been taken off the list was still read

**Found by** a model-run test of the operator's tools.

**Showed as** After the manual's cure for a replica with wrong rows, 100 of 100 keys had those rows, even after a restart.

**Cause.** The edit waited for a restart, so the drop refilled the cache from that replica.

**Fix.** A replica is no longer read once it is off the list. Reopening the backend was rejected, since that would empty it on every server at once.

**Cost.** Its idle connections stay until the restart.

**Test.** `PostgresReplicaTest.aReplicaThatIsTakenOutOfUseIsSentNothing`.

An independent, model-run test then added `?sslmode=prefer` to every URL, and all 200 misses went to the primary, with nothing in the log. Options no longer count, and the log says when a replica goes out of use. A replica that only gets a new host name still goes unread until the restart. `OpenBackendsTest.aReplicaStaysListedWhenOnlyItsOptionsChange` has the rule for options.

That change also let an edit of the dataset unlist nothing. A third test left an edit of `watch` waiting, and 83 of 100 keys had an unlisted replica's rows again. Such an edit now spares the open replicas only if it replaces them all with others. `OpenBackendsTest.aShorterListOfReplicasIsNotTakenForThoseOfOtherData` has that rule.
