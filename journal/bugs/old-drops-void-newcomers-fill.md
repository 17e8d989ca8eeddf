# Old drops void the fill of a new server that is read before it is ready

**Found by** an independent, model-run check of clients' requests under faults. It was never released.

**Showed as** 490 and 937 of a new server's 1,200 keys being fetched again, against 8 with no drops. No value was wrong.

**Cause.** Since the fix of [newcomer-ignores-drops](newcomer-ignores-drops.md), one value from a peer makes a server heed drops of any age. It
dated them from when it heard them, so what it pulled in the next second was not renewed.

**Fix.** A drop from before the server's feed began ends the entry that it holds, and bars no value that arrives later. A server that was not read early takes those too.

**Cost.** None. Keys that it already holds when it hears are still fetched again.

**Test.** `DropNewsTest.aNewServerThatIsReadBeforeItHearsOldDropsIsStillFilled`.
