# A drop left the old value on the other servers

**Found by** the project itself, while fixing [drop-skips-paused-home](drop-skips-paused-home.md).

**Showed as** a dropped key coming back, after a write that the feed did not name, from a server that later became its home. Servers with a copy went on serving it too.

**Cause.** A drop went to three homes, though a key may have four and any server may hold a copy. Whether a peer had heard was guessed from the state of its link.

**Fix.** A drop goes to every server of the cell, which acknowledges it. A peer takes it as it does a change in the feed: its entry serves out its 2 s and is refreshed from the key's home, so the
cell fetches the key once. A silent peer is probed until it answers, and is then sent what it missed, even for a backend that an app opens late. If the log no longer reaches back,
it gives up that backend's entries. If a home hears late, the drop is [made again](stalled-link-undoes-drop.md).

**Left at the time.** With a change that the feed omits, a server keeps the old value, and may hand it out, while [no server that holds the drop](restarted-dropper-forgets-drops.md) can reach it. Other cells and unpooled backends are not told.

**Tried and failed.** Having peers remove the entry. A hot key of a slow backend was then a miss everywhere after each drop, with a median of 151 ms.

**Cost.** A frame to each peer and one back, at most every 10 ms or 1,024 drops for each backend. For about 1 s after a drop, other servers refresh a hot key from its home four times a second.

**Test.** `DropNewsTest`, and `UnannouncedWriteTest.aNewHomeDoesNotHandBackWhatWasDroppedWhenAllTheOldHomesDie`.

**Since then,** [a log that every server holds](../drop-log.md) has replaced deputies and repeats. That closed what was left, wherever a server that has heard can be reached.
