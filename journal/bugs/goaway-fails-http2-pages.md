# Asking HTTP/2 clients to move failed their pages

**Found by** a model-run test of pages over HTTP.

**Showed as** In 50 s behind a balancer with no fault, Java 17's client lost 6 pages. httpx lost 275, and never recovered.

**Cause.** Java 17 fails every open stream at a `GOAWAY`. httpx does not read an idle connection, so its next request finds the frame and fails. No timing of the frame suits httpx.

**Fix.** Behind a balancer, TLS gives HTTP/1.1 to a client that offers both versions, so these clients still move. A client that insists on HTTP/2 is asked only if it is known to bear that. A close after a `GOAWAY` now names the last stream.

**Cost.** Such clients open a connection for each page in flight. Other HTTP/2 clients that have a `User-Agent` no longer move, and may bear it.

**Test.** `ConnectionsTest.behindABalancerAClientThatOffersBothVersionsIsGivenHttp1`, and `anHttp2ClientThatMayNotBearGoAwayGetsItOnlyAtAStopWithNoStreamOpen`.
