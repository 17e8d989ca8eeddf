# A key that resembles an error's message excused that error

**Found by** an independent, model-run test of the fixes to Spring's keys and to batches.

**How it showed.** With the key `service-unavailable` in the batch, the message "Service unavailable" was ignored, and a lost shard's other key was "not found".

**Cause.** `ReplySigns.without` ignores case and punctuation when it looks for a repeated key.

**Fix.** None has been tried, and there is no test yet. It could require the key's exact spelling.
