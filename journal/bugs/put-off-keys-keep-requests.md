# Keys that `Retry-After` held back kept their whole requests alive

Found by a model-run review of the heap's limits, by reading. A sidecar's key points into its request, of up to 16 KB. A backend holds back up to 16,384 keys for up to 30 s, which could keep 256 MB.

**Fix.** A key that is held back is copied.

**Test.** `PutOffTest.aKeyThatIsPutOffDoesNotKeepItsWholeRequestAlive`.

**Cost.** One small copy for each such key.
