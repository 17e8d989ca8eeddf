# A relay with another tenant's token renewed a server's entries

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 2,080 of 10,200 reads stale, the last 12 s after its write.

**Cause.** What a relay and a server had to agree on left out `Authorization` and `feed_url`.

**Fix.** Both count. A `Tailblame-Dataset` header still stands in for the token, so that tokens can differ or be rotated. Redis's user is still left out, since its broadcasts ignore ACLs.

**Cost.** While a token is rotated without that header, entries last under 2 s. So they do between a relay and a server on either side of this change. An app must give its `HttpBackend` the relay's `feedUrl`.

**Test.** `ProxyTest.aRelayMustHaveTheServersFeedUrlAndCredentialUnlessAHeaderNamesTheData`.
