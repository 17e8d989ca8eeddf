# Abandoned TLS handshakes each logged a warning

**Found by** a model-run test of pages over HTTP.

**Showed as** 79 warnings from 600 abandoned handshakes.

**Cause.** Netty warns when its limit on sending `close_notify` runs out, and that limit is 1 ms here.

**Fix.** An accepted connection has a timer of our own, which logs nothing.

**Cost.** None.

**Test.** `ClosingTest.closingATlsClientThatIsNotReadingLogsNoWarning`.
