# With verify-full, a DNS outage failed every MySQL lookup

**Found by** an independent, model-run test of earlier fixes.

**How it showed.** In 15 s, 122 of 141 lookups of a cached key failed.

**Cause.** The last known address went in the URL, so the certificate was checked against it.

**Fix.** The name stays in the URL, and the socket dials the last known address.

**Test.** `LoginGateTest.aNameThatNoLongerResolvesIsDialledAtItsLastAddress`.

**Cost and limits.** The driver still asks DNS first, so a resolver that hangs delays such logins.
