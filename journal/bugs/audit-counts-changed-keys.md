# The audit held fetches of changed keys against a deploy

**Found by** the [audit](../audit.md)'s own `ENTRIES_KEPT`, with seed 9203.

**Showed as** a server hitting all 50 hot keys after a deploy, while its cell made six fetches, where five are allowed.

**Cause.** The check was wrong. At each restart the audit changes 30 other keys of each backend, and servers fetch those again in the background, as hits earn the ration for it. The only hits
were those of the check's own reading, so the fetches fell while it counted them. In the first three runs that listed each backend's fetches, it saw up to ten such at one server's reading, all of the unpooled backend's changed keys.
No hot key was missed or fetched of the servers' own accord.

**Fix.** The limit is still five. After a deploy in place, the count is the servers' or the backend's own record, whichever is more. From it are taken the changed keys' fetches in that record, up to one of a key for
each server. The servers' count encloses the record in time, so only a fetch that was already on its way at the start can be excused without being counted.
Hits and expiries are judged as before, as are `FEEDS_RETURN`, `HANDED_OVER` and the other cases of `ENTRIES_KEPT`.

**Tried and failed.** The first count excused any number of a changed key's fetches, over a longer time than it counted. An independent, model-run review found both gaps. It also saw the old check fail, with seven fetches of changed keys and none of a hot one.

**Cost.** Redis and PostgreSQL log their queries during that deploy.

**Test.** `ReadBackTest`. With seven fetches of hot keys forced into each reading, all 16 cases counted just seven, at HTTP, Redis and PostgreSQL. The old count gave 7 to 10, and up to 17 in another run.
