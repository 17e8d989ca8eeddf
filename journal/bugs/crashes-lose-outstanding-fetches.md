# Two kinds of crash lose track of outstanding fetches

**Found by** an independent, model-run test of [the fixes for edits](edits-and-clocks-lose-outstanding-fetches.md), on real processes with a `fetch_lifetime` of 20 s.

**Showed as** second fetches of keys that the service was still at work on.

| case | cause | test in `OrphanedFetchTest` |
| --- | --- | --- |
| A server is killed for the third time in ten minutes. | The store then suspects what it inherited, and discards every note but the backend's name and drops. | `aServerThatCrashesThreeTimesMakesNoSecondFetch` |
| A backend is removed, its server is killed, and the backend is added again. | The note goes with the partition, and `Remains` is only on the heap. | `aCrashWhileABackendIsRemovedMakesNoSecondFetch` |

**Open.** No fix was built, and each test is expected to fail.

The first could be mended by adding `FETCHES` to the notes that `ArenaStore.inherit` keeps. But that discard is what ends a loop of crashes, and nothing would end a loop that this note caused. Such a loop is worse than a second fetch, and there was no time to rule it out. The second needs a note of the whole store.
