# Two refusals over HTTP/2 were wrong

**Showed.** The 405 for a `HEAD` request had a body, which strict clients reject. A connection past `max_connections` got a `GOAWAY` with no error code, which looks like a clean stop.

**Cause.** Netty's codec for HTTP/1.1 leaves out the body of a reply to `HEAD`, and its codec for HTTP/2 does not. All refusals of a connection shared one code.

**Fix.** A response knows whether it has a body. A connection past the limit gets `ENHANCE_YOUR_CALM`. A 503 would need a stream, and so the memory that the limit is there to save.

**Tests.** `PagesTest.theReplyToAHeadRequestHasNoBody` and `ConnectionsTest.anHttp2ClientOverTheLimitOnConnectionsIsGivenAnError`.
