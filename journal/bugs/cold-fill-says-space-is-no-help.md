# Just after a cold fill, `status` said that more space would not help

**Found by** the project's own check of its forecasts.

**Showed as** "no" for about 5 to 10 s after the cache had filled, for a backend with two to twenty times as many keys as fit.

**Cause.** Until some keys have been pushed out and read again, every miss is a first sighting, just as in a scan.

**Fix.** It says "unknown", and not "no", while over a twentieth of the lookups are first sightings, and the keys seen so far would fill the backend's room but not twice over. A scan soon passes that mark.

**Cost.** None. No share depends on it.

**Test.** `MoreSpaceTest.aCacheThatHasJustFilledDoesNotSayThatMoreSpaceWouldNotHelp`.
