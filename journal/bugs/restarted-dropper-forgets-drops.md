# A server that returned with its memory undid drops, if the dropping server had restarted meanwhile

**Found by** an independent, model-run test of the fix of [drop-misses-other-servers](drop-misses-other-servers.md).

**Showed as** 60 of 60 old values on the returning server, and some on the others, after a change that the feed omitted and two overlapping clean restarts.

**Cause.** Only the dropping server could tell another of its drops, and its log ended with its process.

**Fix.** Drops that a server has not acknowledged are lodged with two others within half a second, and at a clean stop. These deputies pass
them on too, and lodge them in turn when they stop. That also reaches a server that is cut off from the dropping one alone.

**Open.** With a feed that names its changes, nothing is stale. With one that does not, two cases are left.

- No other server is up to take the drops, as in a cell of two or when all restart at once. Or the dropping server and both deputies crash, or
  it is gone and their logs have wrapped. A clean stop could save the drops with the cache, which was not built: the returning server would
  still serve old values until the other was back.
- A server is cut off from the dropping one and its deputies, but not from the feed. To it, that looks the same as their having crashed with
  no drop made, when its entries are right. Only giving up the feed whenever servers are silent would be safe in both.

**Cost.** Up to 4 MB more heap. While a server is away or has left for good, each drop is sent twice more, and it gets each three times on its return.
Repeats of late drops also take room in the log, but a log that wraps costs a peer its entries and never a right answer.

**Test.** `DropNewsTest.soIsAServerThatIsCutOffFromTheDropper`, `soIsOneThatWasAwayUntilAfterTheDropperRestarted` and the three after it.
`orAfterTheyAllRestartedAtOnce` and `orOneThatIsCutOffFromThemAll` are expected to fail.
