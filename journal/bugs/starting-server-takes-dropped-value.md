# A server that starts as 0.7.0 hears another zone's drops late

**Found by** an independent, model-run test of upgrades and rollbacks.

**Showed as** dropped values up to 4.3 s after the drop, on a zone's only server, just after it restarted as 0.7.0. A fleet that runs only 0.7.0 shows it too, for up to 2.4 s. A server of this release does not.

**Cause**, not proven on real processes. A cell of 0.7.0 is told only through gateways that the other zone has dialled, but can take values as soon as it has dialled that zone. The test shows that gap in virtual time.

**Open.** No fix has been tried. It would need a second way to tell older servers, with a cursor for each visitor.

**Test.** `DropDeliveryTest.aVisitorOfFormatThreeIsToldBeforeItIsDialled`, which is expected to fail.
