# An edit or a clock's step can lose track of outstanding fetches

**Found by** an independent, model-run test of [the note of fetches](restart-fetches-key-twice.md), on real processes.

**Showed as** 20 second fetches, and 40 at the service at once, with `max_fetches: 20` and 20 slow fetches in flight. Each case did so in 2 of 2 runs.

| case | cause | test in `OrphanedFetchTest` |
| --- | --- | --- |
| The source is edited, and the server is killed within one deadline. | The new fetcher only holds the old one's keys, and `FlightTable.outstanding` leaves held keys out of the note. | `aCrashJustAfterAnEditMakesNoSecondFetch` |
| The source is edited, and the backend is removed within one deadline and added again. | The same, for its `Remains`. | `aBackendThatIsEditedRemovedAndAddedAgainGetsNoSecondFetch` |
| The backend is removed, and added with another URL for the same service. | `Engine.remains` goes by name and dataset. | `aBackendThatIsAddedAgainWithAnotherUrlGetsNoSecondFetch` |
| The wall clock is set forward during a restart. | `FetchLog` takes the step for time that the server was down. | `aWallClockThatIsSetForwardDuringARestartMakesNoSecondFetch` |

The tests look for the second fetch. The same record gives a key its place under `max_fetches`.

**Fix of the first two.** A held key has no end yet, since the old fetcher may still have it in its queue, or send it again for a later lookup. But that fetcher closes one deadline after the edit, so the key is over a deadline and a lifetime after it. The note and the remains list the key with that bound, and the note drops it when the old fetcher lets it go.
A fetcher that closes still hands its successor only its own keys, since [an older fetcher has yet to pass the others' ends on](edited-backend-passes-fetch-cap.md).

**Fix of the third.** The bars go by name alone, while the verdict on the feed stays with the dataset.

**Cost.** After a crash or a removal within one deadline of an edit, a key that was in flight is barred for up to one deadline longer than its fetch can last. A backend that is added again with another URL waits out the old one's fetches, as it does after an edit: up to 2.25 s by default. A peer fetches those keys meanwhile. On a server with no peer, their lookups fail.

**Open.** The fourth needs a clock that outlasts the process and cannot be set, such as the time since boot. `Clock` has none, and every wrapper would have to pass it on. Its test is expected to fail.
