# A mirror with no evidence said that it was current

**Found by** `CellSimulationTest`, once a change to the fetch queue had moved its seeded events.

**Showed as** hits on a replaced value, past the bound, on servers that read a relay whose own link was held up.

**Cause.** The test's relay passed `asked - Changes.NO_EVIDENCE` to `ChangeLog.confirm`. The age of that instant overflowed to a negative number, which was raised to 0. The real relay
leaves such answers out, so it was not affected. A feed written against the API could have been.

**Fix.** A confirmation from that long ago gives no evidence.

**Cost.** None.

**Test.** `ChangeLogTest.aMirrorThatIsConfirmedByAnAnswerWithNoEvidenceGivesNone`.
