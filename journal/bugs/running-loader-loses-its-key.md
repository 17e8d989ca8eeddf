# A loader that ignored its interrupt got a second load of its key

**Found by** a model-run review of the manual's known limits.

**Showed as** a second call for one key, while the first was still running past `fetchLifetime`. A stuck database got one more query for each hot key every 2 s.

**Cause.** The fetcher took an interrupt for the end of the load.

**Fix.** A batch can name a future that completes when its work has stopped, with `Batch.keepKeysUntil`. Loaders and an app's own sources do. A cancelled batch gives up its keys when that future completes.
If the call is still running at the next tick, its waiters fail and its places under `maxFetches` are freed, but its keys stay barred. The bar outlasts the backend's removal. The failure is of the kind that lets peers fetch for themselves.

**Also considered.** Barring the key at the interrupt would fail the waiters of a loader that heeds it a moment later. Keeping the call's places would let 64 dead sockets stop the whole backend.
A limit on the bar only moves the second load. An async loader's future is done once it is cancelled, so its work cannot be seen after that. Not cancelling it would leave work running that a cancel stops.

**Cost.** A loader on a dead socket with no timeout now bars its keys on that server until the socket fails. The error names the cure.

**Tests.** `DeafLoaderTest`. `aLoaderOnADeadSocketDoesNotBarItsKey` required the second load, on the same steps as the test that forbids it. `aLoaderOnADeadSocketBarsNoOtherKey` replaces it.
