# Stuck TLS handshakes outlasted their cause

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** lookups failing for 7 s after a balancer's hang of 3 s had ended.

**Cause.** A handshake had Netty's default of 10 s, and held one of the backend's connections meanwhile.

**Fix.** It has 2 s, as a connect does.

**Cost.** None.

**Test.** `FaultyConnectionsTest.aHandshakeGetsNoLongerThanAConnect`.
