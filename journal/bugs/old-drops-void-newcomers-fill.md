# Old drops void the fill of a new server that is read before it is ready

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 490 and 937 of a new server's 1,200 keys being fetched again, against 8 with no drops. No value was wrong.

**Cause.** By reading: since the fix of [newcomer-ignores-drops](newcomer-ignores-drops.md), one value from a peer makes a server heed drops of any age. It
dates them from when it hears them, so what it pulls in the next second is not renewed.

**Open.** No fix has been tried. Undoing that fix would bring back stale values, which is worse.

**Test.** None yet. One in virtual time failed without the early read too, so it did not show this bug.
