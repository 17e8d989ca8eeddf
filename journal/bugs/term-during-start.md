# SIGTERM during a start destroyed the kept cache

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 0 of 200 entries reattached after two restarts in a row.

**Cause.** A start marks the file as in use at once, but the process began to listen for a stop only seconds later.

**Fix.** It listens from the first moment. A stop lets the start finish, and then stops cleanly.

**Cost.** Such a stop waits for the start: about 3 s, and up to 15 s on a starved machine.

**Test.** `StartAndStopTest.aStopInTheMiddleOfAStartKeepsTheCache`.
