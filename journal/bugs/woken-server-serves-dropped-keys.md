# A server that woke renewed dropped entries before its links were back

**Found by** a model-run check of clients' records: up to 414 old values a run, in the 0.2 s after a pause of 7 s. A later test found the same after a suspend, in which the clock stands still.

**Cause.** [An earlier fix](paused-server-serves-dropped-key.md) held back only the immutable feed, for a fixed 2 s, and saw a pause only as a gap in the clock.

**Fix.** After a pause or a suspend, no feed is asked until the roll call has the same proof as after a restart, or for 2 s at most.

**Cost.** Lookups that come before the proof are held for half their deadline, and then miss. An immutable backend gains, since it used to miss for the whole 2 s.

**Test.** `QuarantineTest.aServerThatWakesRenewsNothingUntilItHasHeardAPeer` and `aServerThatWakesFromASuspendWaitsForItsPeersToo`.
