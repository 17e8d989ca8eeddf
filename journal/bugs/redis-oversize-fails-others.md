# A Redis value over 16 MB did not fail alone

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 50 of 50 small keys timing out, in pages that also asked for a 64 MB value over a 1 Gbit/s link.

**Cause.** The value was read to its end before it was refused, with the rest of the reply behind it.

**Fix.** The key fails at its length, the connection is dropped, and the keys after it go to another. The key then fails unasked for 2 s, since Redis stops to copy the value each time. An HTTP batch's oversize record is still read past: the service may be at work on the keys behind it, so they cannot be asked for again.

**Cost.** A new connection, and a value that has just been made small enough fails for up to 2 s more.

**Test.** `FetchFaultsTest.aValueThatIsTooLargeIsNeitherReadNorAskedForAgainAtOnce`.
