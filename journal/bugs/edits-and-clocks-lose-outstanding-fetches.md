# An edit or a clock's step can lose track of outstanding fetches

**Found by** an independent, model-run test of [the note of fetches](restart-fetches-key-twice.md), on real processes.

**Showed as** 20 second fetches, and 40 at the service at once, with `max_fetches: 20` and 20 slow fetches in flight. Each case did so in 2 of 2 runs.

| case | cause | test in `OrphanedFetchTest` |
| --- | --- | --- |
| The source is edited, and the server is killed within one deadline. | The new fetcher only holds the old one's keys, and `FlightTable.outstanding` leaves held keys out of the note. | `aCrashJustAfterAnEditMakesNoSecondFetch` |
| The source is edited, and the backend is removed within one deadline and added again. | The same, for its `Remains`. | `aBackendThatIsEditedRemovedAndAddedAgainGetsNoSecondFetch` |
| The backend is removed, and added with another URL for the same service. | `Engine.remains` goes by name and dataset. | `aBackendThatIsAddedAgainWithAnotherUrlGetsNoSecondFetch` |
| The wall clock is set forward during a restart. | `FetchLog` takes the step for time that the server was down. | `aWallClockThatIsSetForwardDuringARestartMakesNoSecondFetch` |

**Open.** No fix was built, and each test is expected to fail. They look for the second fetch. The same record gives a key its place under `max_fetches`.

Listing held keys is not enough for the first two. A held key has no end yet, since the old fetcher may still have it in its queue. And a fetcher that closes hands the same list to its successor as lost keys, while [an older fetcher has yet to pass their ends on](edited-backend-passes-fetch-cap.md).

For the third, the bars could go by name alone, while the verdict on the feed stays with the dataset. The fourth needs a clock that outlasts the process and cannot be set, such as the time since boot.
