# One failed name lookup kept a recovered backend down

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** every lookup failing for 6 s after a backend and its name were back.

**Cause.** The JVM remembers a failed lookup for 10 s.

**Fix.** The commands make that 1 s. An embedded cache leaves its app's JVM alone, and the manual names the property. Dialling the last address that resolved was passed over: it may have gone to another service, whose 404 would be a wrong answer.

**Cost.** A lookup a second for a name that is missing.

**Test.** `NameCacheTest`.
