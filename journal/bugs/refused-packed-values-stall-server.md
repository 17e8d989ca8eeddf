# An oversized `MGET` of compressed values held up other clients

**Found by** an independent, model-run test of the sidecar under strain. Another client's hit waited over a second.

**Cause.** Each value was unpacked before the reply refused it.

**Fix.** `HitSink` reads the length from the header, and unpacks only if the sink has room. The test is `UnseenPackingTest.aSinkWithNoRoomIsToldTheTrueLengthAndGivenNothingUnpacked`.

**Cost.** None known.
