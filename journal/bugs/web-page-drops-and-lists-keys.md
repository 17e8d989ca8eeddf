# A web site could list and drop keys through a controller's port

**Found by** a model-run test of pages over HTTP.

**Showed as** A site whose name was rebound to loopback read 10 keys' names in Chromium, and dropped a backend.

**Cause.** With no secret, the port relied on the JSON content type, which stops only other origins.

**Fix.** `BrowserGuard` checks `Origin` and `Host` for both HTTP ports. The port for pages takes any `Host`, since a browser's POST always has `Origin`, and a local proxy may pass on any name.

**Cost.** With no secret, a GET by a dotted name is refused unless `--http` gave that name.

**Test.** `HttpPortTest.withNoSecretOnlyThePortsOwnPagesMayUseItFromABrowser`.
