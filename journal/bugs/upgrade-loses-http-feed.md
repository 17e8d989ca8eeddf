# In an upgrade from 0.5.0, a relay and a server of different releases refuse each other's HTTP feeds

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** 1,000 fetches of 50 unchanged keys in 8 s, with one relay, until both ends were of one release.

**Cause.** A relay and a server now also [agree on the token and the feed's URL](http-relay-other-tenant.md). 0.5.0 says nothing of those, so a mixed pair cannot match.

**Fix.** The refusal stays, since taking 0.5.0's word would keep the stale reads. A server passes over a relay that refuses it, so the upgrade has an order: one relay, then the servers, then the other relays. In that state eight servers, old and new, made one fetch each in 8 s. What servers compare in order to pool is spelt as in 0.5.0 again.

**Cost.** In another order, or with one relay, HTTP entries last under 2 s until both ends are upgraded.

**Test.** `ProxyTest.aRelayMustHaveTheServersFeedUrlAndCredentialUnlessAHeaderNamesTheData` for the refusal. The order was checked on real processes of both releases, and has no test in the build.
