# A drop never reached a home that was paused

**Found by** an independent, model-run test of the fixes to the core and the Java API.

**Showed as** 51 of 100 dropped keys coming back with their old values, after a write that the feed did not name.

**Cause.** A drop was sent once, and only to the homes that were answering at that instant.

**Fix.** A server logs its last 4 MB of drops, and sends a peer those that it has missed. The first form of this told only three homes; see [drop-misses-other-servers](drop-misses-other-servers.md).

**Cost.** Up to 4 MB of heap. A home that returns fetches those keys again.

**Test.** `UnannouncedWriteTest.aHomeThatWasPausedDoesNotHandBackWhatWasDropped`, `aHomeWhoseLinkBrokeDoesNotHandBackWhatWasDropped` and `aHomeThatReturnsWithItsMemoryDoesNotHandBackWhatWasDropped`.
