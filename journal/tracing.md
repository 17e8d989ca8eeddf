# How does a fetch find the trace that caused it?

A loader runs on one of our threads, so every span that it made was an orphan. In a pool, most fetches are not even made by the server that has the page.

Carrying OpenTelemetry's `Context` with each miss would have kept baggage, but it cannot cross to a peer, and it would have put that library in the API of every source. So a miss carries only W3C's three ids, as `TraceParent`. A traced ask takes 24 more bytes for each key, HTTP and gRPC sources print the header themselves, and one class knows OpenTelemetry. With tracing off, a page and a batch each read one more field. That cost was not measured by itself.

A load that no sampled page waits for runs under a span that is marked as not sampled. With no span at all, the sampler would take its spans for new traces, and at 1% sampling those orphans would be as many as the real ones.

The first traced page of a sidecar took 0.2 s on a very busy machine, probably while the agent loaded its classes, and was refused. The warm-up does not trace.

## Replaying traces

`simulate --replay` was checked on traces from OpenTelemetry's Java agent, of a small app with two HTTP backends. The agent records no response sizes by default, and no SQL parameters, so the command says what it has guessed or left out. A present cache hides its hits from any agent. Without a span around each cached call, a replay sees only that cache's misses.

## The first traced page

In a new pool of three sidecars with the Java agent, the first traced page made 11 fetches for 6 keys in three runs of three, and took 67 to 266 ms. The likely reason was that a home's first span loads classes on its event loop, so that the home seems silent.
`CacheTracing.install` now starts two spans, and never ends them, so that they are not exported. That page then made 6 fetches in three runs of three, and took 38 to 45 ms.

Those servers skipped their warm-up, and served eight untraced pages first. The very first of those still made 6 to 9 fetches.
