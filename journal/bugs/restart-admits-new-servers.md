# A restart let two new servers confirm drops while their fleet was off

**Found by** a model's reading of the code, before any release had it.

**Showed as** a confirmed drop, in simulation. Two new servers of five had met only each other, and rightly refused drops. Once one of them restarted, it confirmed them.

**Cause.** Any proof after a restart was taken to show that the fleet waits for the server, even a proof from another newcomer.

**Fix.** The roll records whether a fleet has admitted its server. A proof only gives back what the server had.

**Test.** `QuarantineTest.twoNewServersConfirmNoDropWhileMostOfTheirFleetIsOff`.
