# A paired Redis source ignores another user's mark

**Shown by** a unit test alone. It has not been run end to end.

**Cause.** After an edit of Redis's ACL, a feed that can prove only its own user's rights [marks the round](redis-password-rotation-empties-cache.md), and a source with another user takes that for a reset. The source does so in `follow`. `PairedSource.follow` does not call its inner source's, so a Redis source in `pairedWith` takes the mark for an ordinary key. It would go on serving keys that its user may no longer read.

Only Java code can pair a Redis source with a Redis feed. That feed needs no pairing: build the backend on `openSource()` itself, or give both the same user.

**Fix.** `PairedSource` cannot simply pass the call on, since each source's `follow` expects its own feed and names its own dataset to it. So the check of the mark is now a step of its own, `Source.screen`, which both `follow`s take.
Having the pair itself look for marks was rejected on paper. It knows no user, so it would also reset a source that has the feed's.

**Cost.** Such a pair loses its entries at each marked round, as a source with no pairing does. A wrapper that does not extend `ForwardingSource` has one more call to pass on.

**Test.** `KeyRightsTest.aPairedSourceResetsAtAnotherUsersMark`. `aSourceResetsAtAnotherUsersMark` is the same with no pairing.
