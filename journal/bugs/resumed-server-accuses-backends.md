# A resumed server makes healthy backends look faulty

**Found by** an independent, model-run test of the dashboard in a browser.

**Showed as** five "is failing" alarms and five silent feeds after one server had been paused for 16 s. None named the server.

**Cause.** The controller summed failures and took the oldest feed age over all servers, so it could not tell one server's trouble from a
backend's.

**Fix.** An observation keeps which servers see a backend fail, and which find its feed silent. If they are no more than half of the fleet, the
notice names them, and backends that trouble the same servers share one notice. That also covers a server that is cut off from a backend.

**Cost.** None. In a fleet of one there is no other server to compare with, so the backends are still named.

**Test.** `LostServerTest.aResumedServerAccusesNoBackend` and `aServerThatIsCutOffFromItsBackendsIsNamed`.
