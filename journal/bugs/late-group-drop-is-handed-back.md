# A peer that heard a group's drop late handed its values back

**Found by** an independent, model-run check of clients' records.

**Showed as** dropped values on the server that had dropped them 18 s before, for about a second after a cut healed. Its peer had just taken them from a third server.

**Cause.** A change to a group never cut an entry's evidence back past the entry's own. For a value from a peer, that is the word of the peer's feed, which had omitted the change. Drops that were missed in bulk had the same gap.

**Fix.** For 2 to 4 s after a group's drop is heard, the own evidence of every entry in a changed group counts as older by as much as that drop was late. Missed drops end every entry at once.

**Cost.** In that time, other changed groups' keys may miss where they would have been refreshed ahead.

**Test.** `LateDropsTest.valuesThatWereJustTakenFromAPeerEndToo`.
