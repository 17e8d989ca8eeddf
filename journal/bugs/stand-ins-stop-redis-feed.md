# Stand-ins knock the relays off a Redis that is short of room

**Found by** a model-run test of the feeds, on real processes.

**Showed as** 6 resets in 90 s with no write, at a Redis that had room for the relays' buffers and not for the stand-ins' too.

**Cause.** A reader is counted once it has subscribed, and whichever reader counts just then stops.

**Open.** No fix has been tried. Stand-ins should count before they subscribe, and alone give way.

**Test.** `FeedGuardsTest.aReaderThatHasNoRoomStopsNoneThatWasReading` is expected to fail.
