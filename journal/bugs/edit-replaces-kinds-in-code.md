# An edit of the fleet file replaced the kinds that were declared in code

**Found by** reading the code, and by a model-run test of kinds of page in Spring.

**Cause.** The file and the code both set one list, and the last won. Since the file can name only its own backends, an embedded server had no lasting way to make one of the app's backends optional.

**Fix.** The cache keeps both lists. The code's kinds follow the file's, and replace any of the same name. Refusing kinds in code beside a file was simpler, but left that gap. A name in `optional` that is no backend is logged at the kind's first miss, and not refused, since backends may be added after their kinds.

**Mended with it.** A controller's `Callable` ran outside its request's page, and so lost its kind. In Spring's properties, a backend with a dot in its name was dropped from `optional`, `1.5s` was refused, `1` meant 1 ms, and a wait of `80s` was taken. `maximumSize=0` and `expireAfterAccess` did not limit renewals.

**Tests.** `EmbeddedServerTest.kindsThatAreDeclaredInCodeOutlastEditsAndMayDoWithoutTheAppsOwnBackends`, `PageRoutesTest`, and `AppSetupsTest.nothingLastsIfTheSpecTurnsCachingOffOrSoonEndsIdleEntries`.
