# Stand-ins knocked the relays off a Redis that is short of room

**Found by** a model-run test of the feeds, on real processes.

**Showed as** 6 resets in 90 s with no write, at a Redis that had room for the relays' buffers and not for the stand-ins' too.

**Cause.** A reader was counted once it had subscribed, and whichever reader counted just then stopped.

**Fix.** `Headroom` ranks the readers, though no reader can tell what the others are.

| reader | starts if there is room for | once others have taken the room, stops |
| --- | --- | --- |
| Any, in its first round | | at once |
| A stand-in | itself and one more | after 0.5 s, and then stays away for 5 s |
| A relay, or a server with no relay | itself | after 3 s |

Each counts before it subscribes. All still stop at once if Redis itself has filled.

A channel of their own for stand-ins would let a relay count only relays. But the least ACL allows one channel, and does not allow counting by channel.

**Cost.** A stand-in needs 32 MB more than it did. Readers that start in the same millisecond can exceed the room until their first round ends, or for 3 s if one is paused just then. A relay's feeds start one or two seconds apart at such a Redis, as stand-ins make room.

**Test.** `FeedGuardsTest.aReaderThatHasNoRoomStopsNoneThatWasReading`, which was expected to fail, and the three tests after it.
