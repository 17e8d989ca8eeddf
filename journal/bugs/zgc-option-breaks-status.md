# The manual's option for ZGC stopped `status` from starting

**Found by** an independent, model-run test of the operator's tools.

**Showed as** "Multiple garbage collectors selected".

**Cause.** The launcher chose a collector for each command, whatever `TAILBLAME_JAVA_OPTS` said.

**Fix.** If that names a collector, the launcher turns its own off.

**Cost.** None.

**Test.** `scripts/test-archive`.
