# An embedded server never pulled the keys of the app's own backends

**Found by** an independent, model-run test of the Java API.

**Showed as** 2,011 of 3,000 hot keys fetched again after a rolling deploy.

**Cause.** The server is filled before `open()` returns, and so before the app can add a backend. Hints for unknown backends are dropped, and nothing asked again.

**Fix.** When a backend with a feed is added in its first 5 minutes, the server takes a new run number. Its peers treat it as one that is back with its memory, and offer it its keys again.

**Cost.** One more pass over each peer's store. The app's start does not wait for it, so pages in the first second or so may miss.

**Test.** `LateBackendTest`.
