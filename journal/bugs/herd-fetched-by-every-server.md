# A herd on a slow key was fetched by every server

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** four fetches of each 300 ms key in a cell of four, where other keys took 4 ms.

**Cause.** After 187 ms of silence the home took the backend for lost and declined, and each asker then fetched for itself.

**Fix.** A home remembers its slowest timely fetch for a minute, and lets peers go on waiting that long for a key in flight. A declined key goes to its next home, so a home's first slow key is fetched twice, and not by all.

**Cost.** A real cut can be noticed up to 200 ms later for keys in flight.

**Test.** `SickHomeTest.aHerdOnASlowKeyIsNotTakenForALostBackend`.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
