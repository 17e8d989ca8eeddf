# A home that restarted with its memory undid the drops made while it was away

**Found by** an independent, model-run test of the fixes to the core and the Java API.

**Showed as** 51 of 100 dropped keys coming back with their old values.

Its cause, fix and test are those of [drop-skips-paused-home](drop-skips-paused-home.md).
