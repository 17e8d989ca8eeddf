# A relay's restart during a deploy was reported as an omitted change

**Found by** an independent, model-run test, as a lead.

**Cause.** Such a relay would miss the old process's last writes, so [the cell stops believing the feed](new-relay-ignores-draining-process.md). The error says that the server which found that has logged why, but the HTTP source logged nothing.

**Fix.** `ServiceLog` logs the cause, and when it will end. The error and its alert stay.

**Cost.** None.

**Test.** `HandoversTest.aServerThatStopsBelievingTheFeedLogsWhy`.
