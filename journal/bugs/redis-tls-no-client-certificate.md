# TLS to Redis showed no client certificate

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** every lookup failing with `certificate_required`, against a Redis with its default TLS settings.

**Cause.** Jedis's own TLS context has no keys.

**Fix.** The JVM's default context is used, as for HTTP, with the host's name checked.

**Cost.** None.

**Test.** `FetchFaultsTest.tlsShowsTheJvmsCertificateAndChecksTheServersName`.
