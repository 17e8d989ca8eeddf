# A restarted controller takes the servers that it hears for the whole fleet

**Found by** an independent, model-run test of the allocator. Coverage was 100% with three of four servers unheard.

**Cause.** `ReportMerger` is not told of absent servers.

**Open.** No fix has been tried. Count absent servers as unheard, unless they were replaced, which the inherited list does not say.

`LostServerTest.aSilentServerLowersTheCoverageOfARestartedController` shows the bug, and is expected to fail.
