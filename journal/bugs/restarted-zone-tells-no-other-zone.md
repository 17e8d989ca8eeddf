# A zone that restarted with no controller told no other zone of its drops

**Found by** an independent, model-run check of clients' records across zones. With the controller down, one zone was restarted. The other zone went on serving the values that it dropped.

**Cause.** A map comes from a controller or a peer, so no server of the zone had one.

**Fix.** The other zones still dial that zone. A server offers its drops and verdicts to those visitors.

**Also considered.** Saving the map would cover a restart of every zone too, but only where servers keep their disks and addresses. Until a controller returns, such zones are cut off from each other.

**Test.** `DropDeliveryTest.aCellThatRestartsWithNoMapTellsTheCellsThatDialIt`.

**Cost.** Those drops wait up to 250 ms for the next offer.
