# Under a longer bound, values outlived changes that the server knew of

**Found by** a model-run test on real processes.

**Showed as** three kinds of old value under `max_staleness: 1h`, each for as long as it was watched (15 to 30 s), where the manual says 2 s: an immutable backend's "not found" that came from a peer; a value that the server's own feed had named, got again from a home whose feed was silent; and entries from before a feed's reset.

**Cause.** A known change was recorded by backdating the entry. A peer's answer and a reset passed through no such step, and a miss asked peers under the whole bound.

**Fix.** With a feed, the lookup now picks its lease from what it finds. The longer one covers only an entry that the feed still renews, or a miss while the feed is silent. Backdating is left only for drops with no feed.

**Cost.** A value that cannot be renewed, as one loaded just after its key's change, lasts under 2 s, and not the whole bound.

**Test.** `LeasesTest.aHomeWhoseFeedIsSilentGivesNoValueThatTheAskersFeedHasNamed` and `aResetEndsEntriesWithinTwoSecondsEvenUnderALongerBound`, and `ImmutableTest.notFoundFromAPeerEndsAsSoonUnderALongerBound`.
