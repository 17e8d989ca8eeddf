# A stop could take over 20 s

**Found by** reading the code, in a model-run review of the server.

**Showed as** A test in which no entry was handed over until a slow client had been cut off. The sum was not run: 5 s for clients, 15 s for the handover, 5 s for a hung state disk and 10 s for a hung read of the fleet file.

**Cause.** Each step of a stop had a limit of its own, and they ran one after another.

**Fix.** Clients are drained while entries are handed over. A stop waits 1 s for a policy that is being saved, and not at all for a read of the file.

A real server, whose save of a policy and read of the file both hung on named pipes and whose client read nothing, stopped in 6.4 s. Its handover ended early, so the longest case was not run.

**Cost.** None.

**Test.** `OperationsTest.aHandoverDoesNotWaitForASlowClient`.
