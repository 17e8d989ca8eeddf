# Tomcat on the app's own executor never shed an overload

**Found by** the project itself, as a known issue.

**Showed.** Every page was served late.

**Cause.** The starter knew only the queue of Tomcat's own pool.

**Fix.** It reads the queue of the JDK's pool and of Tomcat's shared executor too. Any other executor is wrapped, to count its waiting tasks. Its markers wait outside it, so they take no request's place.

**Cost.** The connector's `getExecutor` gives the wrapper. Bounded pools and other web servers are still not measured.

**Test.** `TomcatOverloadTest.aLastingOverloadIsShedThoughTomcatRunsOnTheAppsOwnExecutor`.
