# A dropper that started while a server was away did not tell it of lost drops

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** about 190 old values of 200 on a server that returned with its kept cache, and 40 to 54 on each of the others. The feed had omitted
the writes, and over 4 MB of drops followed.

**Cause.** A server that the dropper has never met starts at the oldest drop in its log, and is not told that older ones are gone. That suits only one that starts empty.

**Open.** No fix has been tried. Telling every newly met peer would close it, but may [void a new server's fill](old-drops-void-newcomers-fill.md).

**Test.** `DropNewsTest.orOneThatMissedTooManyFromADropperThatStartedMeanwhile` is expected to fail.
