# An encoding that was asked for was refused

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** failed lookups with `Accept-Encoding: gzip, br`, and failed batches and a silent feed with `gzip`.

**Cause.** The answer's coding was compared with the whole header, and the header also went with requests whose replies we read ourselves.

**Fix.** A value may have any coding that the header lists. The feed asks for none, and nor does [a backend with a batch endpoint](gzip-with-batch-accuses-feed.md).

**Cost.** None.

**Test.** `EncodingTest`.
