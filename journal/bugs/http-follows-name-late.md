# A lightly used HTTP backend followed its name late

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** requests to the old address up to 2.7 s after a move.

**Cause.** The name was looked at only after an answer, and the result was used only after the next.

**Fix.** An open connection looks four times a second, and is checked before each request.

**Cost.** A timer for each connection, four times a second.

**Test.** `FaultyConnectionsTest.aConnectionKeepsLookingAtItsNameAndCarriesNothingOnceThatHasMoved`.
