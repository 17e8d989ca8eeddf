# Two restarts that overlapped undid a drop

**Found by** an independent, model-run check of 0.6.0.

**Showed as** 60 of 60 dropped keys served again, by a server that came back with its cache.

**Cause.** The dropping server had itself restarted while the other was away. It had not met the other in this run, so it left no drops with deputies for it.

**Fix.** A kept cache names the server's peers, and the next process expects them back. The names were kept only beside drops at first, which left the same
bug for a server that had made none.

**Left at the time.** A server that starts empty while another is away knows nothing of it.

**Cost.** The peers' names, for each backend, in the kept cache.

**Test.** `DropNewsTest.othersTellAServerThatOnlyTheDroppersKeptCacheNames` and `aKeptCacheNamesItsPeersThoughItHasMadeNoDrop`.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
