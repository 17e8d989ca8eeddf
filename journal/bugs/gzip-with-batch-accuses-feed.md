# With gzip and a batch endpoint, a key had two values

**Found by** an independent, model-run test of the fixes to the connectors and the server.

**Showed as** plain bytes from a batch and gzip from a single fetch. Spot checks then disbelieved an honest feed within 20 s.

**Cause.** A `GET` asked for the coding and kept its bytes, while a batch's values are plain.

**Fix.** A backend with a `batch_url` asks for no coding at all.

**Cost.** Its values are never stored compressed.

**Test.** `EncodingTest.withBatchesAKeyAloneIsPlainTooSoThatItHasOneValue`.
