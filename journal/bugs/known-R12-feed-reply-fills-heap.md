# One HTTP feed reply filled the heap

**Found by** a model-run review of the manual's known limits.

**Showed as** an `OutOfMemoryError` at a reply of 30 MB, within the limit, of 10 million short keys.

**Cause.** Only the reply's bytes were charged. Its lines and keys took thirty times as much.

**Fix.** A reply is read as it arrives, and only its keys are held, charged to the memory budget at its first line. An oversize reply that does not fit becomes a reset at its own position, so the feed goes on. One of the usual size is asked for again. The limit of 32 MB is gone.

**Cost.** Such a reset drops that backend's entries.

**Test.** `LargeFeedReplyTest`.
