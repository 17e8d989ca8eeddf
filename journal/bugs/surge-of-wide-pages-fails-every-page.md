# A surge of large pages started no price, and every page timed out

**Found by** a model-run test of the fix to [a service that was priced with no queue](idle-backend-is-priced.md), which had widened this bug before any release.

**Showed as** no page served and none refused, at one server whose pages of 32 misses rose to three times a service's capacity.

**Cause.** The source's 64 connections cap the wait at the service within three pages. That was too few bursts for a climb, and the rest of the queue, in the server, was no sign.

**Fix.** A queue in the server that outlasts a deadline, with extra fetches, counts as a climb. The same run serves 31% of pages, of a possible 32%, and refuses the rest at once. See [bursts](../bursts.md).

**Open.** If the service has nearly a worker for each connection, the wait there stays too short for a price.

**Test.** `LargePagesTest.aSurgeIsFoundThoughItsQueueIsInTheServerBehindBusyConnections`.
