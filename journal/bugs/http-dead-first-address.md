# One dead machine behind an HTTP name failed lookups in waves

**Found by** an independent, model-run test of the connectors and clients.

**Showed as** an eighth of misses timing out, for as long as the name's first address dropped packets.

**Cause.** Each new connection tried the first address first, waited 2 s for it, and remembered nothing.

**Fix.** Each of several addresses first gets 200 ms, and only then its 2 s. One that took no connection is tried last for a minute. Remembering it for good was passed over: after a rolling restart, every server would keep to one machine.

**Cost.** A name whose addresses are all over 200 ms away connects later.

**Test.** `AddressesTest`.
