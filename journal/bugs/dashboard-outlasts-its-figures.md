# The dashboard said things that its own tables contradicted

**Found by** a model-run trial of the dashboard in a browser.

| showed as | cause | fix |
| --- | --- | --- |
| "More space helps: yes, -60%" beside no fetches | The estimate covers the last 200 fetches, so it stood still once they stopped. | It starts afresh when the latest fetches are under a quarter of those expected, over about 20. |
| "If shared" of 11 beside 121 fetches a second, 8 s after a feed hung | The estimate covers a minute, and expiry was part of it. | Expiry is taken out of the estimate, and added as it is now. |
| "1% less would more than double its fetches", for a share that was far from full | The reason was about what the backend held, and the move about its share. | The reason says what it holds, and that it loses no entry. |
| "No controller saw that", beside the same pause with its p99 | A paused server reports its pages only when it is heard again. | An alarm counts for a breach if it comes as the last server returns, within 30 s. |
| Moves of 0.1% hid those that mattered | Every step that could be shown was. | Moves under 0.5% are shown only for a picked backend. |

The chart of feed ages also reaches past 2 s, a silent feed's cell is marked, bands' labels have an outline, "immutable" is not broken, and a controller is not called "controller controller".

**Rejected.** Saying "no" whenever a status has no fetches. Where the keys nearly fit, five seconds pass with none by chance, and the answer flickered.

**Left.** After a change in traffic, "if shared" still takes a minute or two. The blame on "(outside)" for a wait on a shared connection was [mended later](../pages-over-http.md#shared-connections).

**Cost.** None. The allocator's decisions do not use these figures.

**Test.** `MoreSpaceTest`, `SharedFetchesTest` and `DashboardTest`.
