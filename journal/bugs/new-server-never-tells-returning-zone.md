# A returning zone never heard a newer server's drops

**Found by** an independent, model-run check of clients' records across zones. A zone was frozen for over a minute while another zone gained a server. Twenty seconds after its return, it served 100 of 100 values that the new server had dropped.

**Cause.** To the new server, the zone looked newly formed, and such a cell was told only of the last minute's drops.

**Fix.** A cell says what it has heard, so nothing is guessed from its age: see [the drop log](../drop-log.md).

**Also considered.** Keeping unheard zones on the map covered only ten minutes.

**Test.** `DropDeliveryTest.aZoneThatReturnsAfterTenMinutesIsToldByAServerThatNeverKnewIt`.

**Cost.** A new server is sent up to 4 MB of drops.
