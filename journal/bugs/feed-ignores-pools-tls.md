# The annotations' feed dropped the pool's TLS settings

**Found by** an independent, model-run test of the cache annotations.

**Showed.** A server with no TLS got the password in plain text 24 times in 6 s.

**Cause.** The feed got the pool's URL, but not its `data-source-properties`.

**Fix.** Those are merged into the feed's URL, in each driver's order of precedence.

**Cost.** On MySQL, a property whose value has `&` stops the app.

**Test.** `AppSetupsTest.theFeedDemandsTheTlsThatThePoolsPropertiesDo`.
