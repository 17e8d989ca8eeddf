# A lane for drops is taken for an ordinary link, and closed

**Found by** the full tests: `StartAndStopTest.warmingUpTheRedisClientLogsNoWarning` failed once.

**Showed as** "there is no record of kind 13" in the log, and a link that closed and was dialled again. No drop was lost, since drops are sent until they are answered.

**Cause.** The end that accepts a link tells a lane by its first record. The dialler made the lane known to the router, let go of the router's lock, and only then wrote that record. A drop from another thread could come first.

**Fix.** The router writes the record as it takes the lane, under one hold of its lock. It costs nothing.

**Test.** `LaneTest.aLaneHasNamedItselfBeforeAnyoneCanSendOnIt`.
