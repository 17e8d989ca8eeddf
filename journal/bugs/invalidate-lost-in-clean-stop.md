# An `invalidate` during a clean stop reached no other server

**Found by** an independent, model-run check of clients' records. Every server kept the old value, and the app took it back after its restart.

**Cause.** The log of drops was saved as the server left its cell. The cache went on taking drops until it closed, and logged none.

**Fix.** Those drops are logged, and the log is saved with the entries. The next process passes them on. Marking them as untold, as for a server in no cell, would have flushed the whole backend at each such deploy.

**Limits.** Peers hear only when that process starts, and never if the cache is not kept. A drop after the close can reach nobody. It logs a warning, and does not throw, since the app's write has already committed.

**Test.** `DropDeliveryTest.dropsThatAreMadeAsAServerStopsAreToldAfterItsRestart`.
