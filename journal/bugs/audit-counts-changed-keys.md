# The audit held fetches of changed keys against a deploy

**Found by** the [audit](../audit.md)'s own `ENTRIES_KEPT`, with seed 9203.

**Showed as** a server hitting all 50 hot keys after a deploy, while its cell made six fetches, where five are allowed.

**Cause.** The check was wrong. At each restart the audit changes 30 other keys of each backend, and servers fetch those again in the background, as hits earn the ration for it. The only hits
were those of the check's own reading, so the fetches fell while it counted them. In three runs that listed each backend's fetches, it saw up to ten such at one server's reading, all of the unpooled backend's changed keys.
No hot key was missed or fetched of the servers' own accord.

**Fix.** The limit is still five. After a deploy in place, a fetch is left out only if the backend's own record shows that it was of one of the changed keys. Every fetch of a hot key in that record counts,
and so does any that servers count and the record lacks. Hits and expiries are judged as before, as are `FEEDS_RETURN`, `HANDED_OVER` and the other cases of `ENTRIES_KEPT`.

**Cost.** Redis and PostgreSQL log their queries during that deploy.

**Test.** `ReadBackTest`. With seven fetches of hot keys forced into each reading, all 16 cases counted just seven, at HTTP, Redis and PostgreSQL. The old count gave 7 to 17.
