# A restarted controller takes the servers that it hears for the whole fleet

**Found by** an independent, model-run test of the allocator. Coverage was 100% with three of four servers unheard.

**Cause.** `ReportMerger` is not told of absent servers.

**Fix.** The merger counts the inherited servers as unheard until they report. Only a server that is not on the list can replace one.

Counting every absent server would count a replaced server's pages twice, and so prove throughput that no backend had. The list therefore names the replaced servers first. That needs no new format, which 0.7.0's servers could not carry.

**Tests.** `LostServerTest.aSilentServerLowersTheCoverageOfARestartedController` and `aServerThatWasReplacedLowersTheCoverageOfNoController`.

**Cost.** A server that stops while no controller runs slows the moves for ten minutes, unless it is replaced. A list from 0.7.0 has no such order, so the first new controller may misjudge a silent server for as long.
