# `drop` reached half of a fleet that was changing its name

**Found by** an independent, model-run test of the commands. It exited with 0, and after the rename all four servers gave 50 of 50 old values.

**Cause.** The command asked only the first leader, which knew only the servers of its own name.

**Fix.** It also goes through each listed controller that leads or knows more servers. It fails if a listed controller has another name, secret or TLS setting, or if a controller has just refused a server. An app's own drop during a rename still reaches only one of the two fleets.

**Cost.** A listed controller that hangs delays the answer by 5 s, but not the drop.

**Test.** `QuestionsTest.aDropGoesThroughEveryControllerThatLeadsOrFails` and `aDropFailsWhileAServerRunsUnderTheFleetsOldName`.

## An app's own drop

This is still open, and `SeedTest.aDropReachesAServerThatHasYetToTakeTheFleetsName` is expected to fail. To each half, the other is a process with the same secret and lists but another name. That is just what a staging fleet with a copied file is, which the name exists to keep out.

| option | verdict |
| --- | --- |
| Let only drops cross between the two | Rejected on paper. Staging would see production's dropped keys and could empty its caches, and each would be on the other's rolls. |
| Renew no entry while such a process is dialling, as [two servers with one id](two-servers-share-an-id.md) do | Rejected on paper. Every rename would send the whole fleet's load to its backends, and so would one stray staging server. |
| A setting for the fleet's former name, as there is for its former secret | It would tell the two cases apart, and is the cure. It is a new setting, so it waits for a release that has features. |
