# Dead peers delayed the redial of a live one

**Found by** an independent, model-run test of limits. With 100 servers absent, one reset of a server's connections left it serving dropped values for up to 8.4 s.

**Cause.** All redials shared one queue of ten a second, which the absent servers kept full.

**Fix.** A link that has just closed is dialled at once, as is a server that a controller names. Peers lost in the last 15 s have a queue of their own.

**Cost.** One more dial for each link of a lost zone, and up to twenty redials a second in place of ten.

**Test.** `RedialTest.aPeerWhoseLinkHasJustClosedIsDialledAheadOfThoseThatLeftLongAgo`.
