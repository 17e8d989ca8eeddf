# A jdbc:otel: URL stopped the app

**Found by** an independent, model-run test of the cache annotations, as a lead.

**Showed.** The app failed at its start, and was told to write a `jdbc:postgresql:` URL.

**Cause.** The feed was given the pool's URL as it was written.

**Fix.** The prefixes `otel`, `tracing`, `p6spy` and `log4jdbc` are taken off. Other wrappers may route or log in for themselves, and are still refused.

**Cost.** None. The feed's own queries are not traced.

**Test.** `AppSetupsTest.aPoolMayUseATracingDriver`, whose driver stands in for OpenTelemetry's.
