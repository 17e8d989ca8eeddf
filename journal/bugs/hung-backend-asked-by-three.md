# When a backend hangs, three servers fetch one server's key

**Found by** the project's audit (`--seed 9104 --parts episodes`), once its `ONE_QUERY` line was strict again.

**Showed as** three queries for one key at a paused Redis or PostgreSQL, in 6 of 8 cases, where the audit allows two: the home's and the
asker's.

**Cause.** A key that its home declines goes to its next home, which [keeps a herd to one fetch](herd-fetched-by-every-server.md) when one
server has lost its way. When the backend itself hangs, the next home declines too, and the asker then fetches. In virtual time each of the
three makes one fetch, so promise 5 holds. The audit cannot tell servers apart.

**Fix.** After a timeout the asker fetches, and not the next home. From then on it says that it is ailing too, so the home does not decline. See [the list of places](../miss-path.md).

**Cost.** A server that has lost its own way to a backend waits for a home that has too.

**Tried and failed.** Having the asker fetch a declined key. That kept the limit, but [overloaded a backend](cut-home-multiplies-fetches.md) when one
server lost its route.

**Test.** `SickHomeTest.aBackendThatHangsIsAskedForAKeyByTwoServersAtMost`.
