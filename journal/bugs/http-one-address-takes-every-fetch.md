# One of a name's addresses took every HTTP fetch

**Found by** an independent, model-run test of usual deployments.

**Showed as** three instances getting 793, 0 and 0 requests, and 93% of lookups failing.

**Cause.** Every connection dialled the name's first address.

**Fix.** A new connection goes to the address that has fewest, and a request takes an idle connection to the address with the fewest requests under way.
A busy pool adds connections until every address has one. An address that refuses is avoided for 1 s, where it was a minute, so that a restarted instance soon has its share again.

**Cost.** A busy backend keeps a connection to each address. A name that lists a primary and a lagging copy now reads from both.

**Test.** `AddressesTest.fetchesSpreadOverANamesAddressesAndPassOneThatRefuses`.
