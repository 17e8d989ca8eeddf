# After one pause, a server refused much of every later burst

**Found by** an independent, model-run test of the allocator and overload. After a pause of 0.4 s, a sidecar with bursty clients refused 40 to 72% of pages until traffic rested.

**Cause.** A refusal made the gate strict for half a second, and a strict gate lets a page queue for only 20 ms. An ordinary burst queues for longer, so its refusals renewed the strictness.
An app that passes its queue's wait to `openPage` had the same loop, at 50 ms.

**Fix.** A strict gate keeps probing its loop, and turns lenient after 50 ms with no backlog, no refusal and no late probe.
An empty queue alone would not do: a trickle of pages keeps a queue from staying empty, and a stall looks like an empty queue.

**Tests.** `AdmissionQueueTest.onePauseDoesNotMakeTheLoopRefuseTheBurstsAfterIt` and `ProcessorGateTest.oneLateBurstDoesNotMakeAnAppRefuseTheBurstsAfterIt`.

**Cost.** An overload that lets up for 50 ms starts afresh, so its next pages can queue for 150 ms. Bursts with under 50 ms between them still count as one overload.
