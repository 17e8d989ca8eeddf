# `drop` reached half of a fleet that was changing its name

**Found by** an independent, model-run test of the commands. It exited with 0, and after the rename all four servers gave 50 of 50 old values.

**Cause.** The command asked only the first leader, which knew only the servers of its own name.

**Fix.** It also goes through each listed controller that leads or knows more servers. It fails if a listed controller has another name, secret or TLS setting, or if a controller has just refused a server. An app's own drop during a rename still reaches only one of the two fleets.

**Cost.** A listed controller that hangs delays the answer by 5 s, but not the drop.

**Test.** `QuestionsTest.aDropGoesThroughEveryControllerThatLeadsOrFails` and `aDropFailsWhileAServerRunsUnderTheFleetsOldName`.
