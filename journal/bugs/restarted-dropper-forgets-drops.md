# A server that returned with its memory undid drops, if the dropping server had restarted meanwhile

**Found by** an independent, model-run test of the fix of [drop-misses-other-servers](drop-misses-other-servers.md).

**Showed as** 60 of 60 old values on the returning server, and some on the others, after a change that the feed omitted and two overlapping clean restarts.

**Cause.** Only the dropping server could tell another of its drops, and its log ended with its process.

**Fix.** Drops that a server has not acknowledged are lodged with two others within half a second, and at a clean stop. These deputies pass
them on too, and lodge them in turn when they stop. That also reaches a server that is cut off from the dropping one alone.

A clean stop also saves the log, the drops held for others, and how far each server has heard, with the kept cache. The next process goes on from there, which covers a cell of two and
a restart of all at once.

**Left at the time.** With a feed that names its changes, nothing is stale. With one that does not, two cases are left.

- No server that holds the drops is running. The returning server serves old values until one is back. It keeps them if they all crashed or kept no cache, or if
  the dropping server is gone and its deputies' logs have wrapped.
- A server is cut off from the dropping one and its deputies, but not from the feed. To it, that looks the same as their having crashed with
  no drop made, when its entries are right. Only giving up the feed whenever servers are silent would be safe in both.

**Cost.** Up to 4 MB more heap. While a server is away or has left for good, each drop is sent twice more, and it gets each three times on its return.
Repeats of late drops also take room in the log, but a log that wraps costs a peer its entries and never a right answer. Only the
[last 256 KB](saved-drops-overflow-tmpfs.md) of each log is saved. A server that joins meanwhile [can lose its entries](restarted-dropper-voids-newcomer.md).

**Test.** `DropNewsTest.aServerThatIsCutOffFromTheDropperIsTold`, `aServerThatReturnsAfterTheDropperRestartedIsTold` and the seven after it.
`aServerThatIsCutOffFromAllItsPeersKeepsNoDroppedValue` is expected to fail.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
