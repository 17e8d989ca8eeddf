# A Redis value over 16 MB did not fail alone

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 50 of 50 small keys timing out, in pages that also asked for a 64 MB value over a 1 Gbit/s link.

**Cause.** The value was read to its end before it was refused, with the rest of the reply behind it.

**Fix.** The key fails at its length, the connection is dropped, and the keys after it go to another. From then on their lengths are asked for first, until each has given a value, since Redis stops to copy a value each time. A user that may not run `STRLEN` reads past them as before. An HTTP batch's oversize record is still read past: the service may be at work on the keys behind it, so they cannot be asked for again.

**Tried and failed.** The first fix [remembered the failure](fresh-read-remembers-oversize.md), and [hung up at each large value](redis-oversize-fetched-again.md).

**Cost.** A new connection at first, and then a round trip more for a batch with such a key.

**Test.** `FetchFaultsTest.aValueThatIsTooLargeIsNotRead`.
