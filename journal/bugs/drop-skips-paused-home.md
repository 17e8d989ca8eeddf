# A drop never reached a home that was paused

**Found by** an independent, model-run test of the fixes to the core and the Java API.

**Showed as** 51 of 100 dropped keys coming back with their old values, after a write that the feed did not name.

**Cause.** A drop was sent once, and only to the homes that were answering at that instant.

**Fix.** A server logs its last 4 MB of drops. A peer that was silent, unlinked or restarted is sent those that it may have missed, as it becomes a home again.

**Open.** With a change that the feed omits, the old value can still come back from a server that was not among the key's first three homes and later becomes one, or from a home that was away for longer than the log reaches. Sending each drop to the whole cell would make every server fetch each written hot key for itself, so it was not done.

**Cost.** Up to 4 MB of heap. A home that returns fetches those keys again.

**Test.** `UnannouncedWriteTest.norDoesOneThatWasPausedAtTheTime`, `norOneWhoseLinkBrokeWithTheDropOnIt` and `norOneThatComesBackWithItsMemory`. `norAServerThatBecomesHomeWhenAllTheKeysHomesDie` is expected to fail.
