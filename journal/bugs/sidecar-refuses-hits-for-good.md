# After two short pauses, a busy sidecar kept refusing its hits

**Found by** an independent, model-run test of the fix for [the overloaded cell](known-S6-overloaded-cell.md), which caused it.

**Showed as** about 150,000 hit-only pages refused in 10 s, and 50,000 served, long after the pauses, at a one-core sidecar with 2,200 busy connections. It showed in three runs of four.

**Cause.** A loop that was shedding and stalling refused every page that its turn had no time for. Refusing a page of hits costs nearly as much as answering it, so that turn was itself a stall, and the clients were back at once.

**Fix.** That rule is undone. In two runs the server then refused nothing from 2 s after the pauses.

**Cost.** In a surge, pages wait longer to be refused, and pooling clients open more connections.

**Test.** `AdmissionQueueTest.shortStallsCostNoPageItsHits`. It fails with the rule put back.
