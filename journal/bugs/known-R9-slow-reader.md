# A client that reads late can get a value that is over 2 s old

**Found by** reading the project's own records.

**Showed as** No run has shown it, but a test does: a reply that is read 3 s after a later write still holds the old value.

**Cause.** Freshness is checked as a reply is handed to the socket. After that it is in the kernel's buffers, or the client's.

**Open.** The server cannot take back or amend bytes that have arrived, and a Redis reply has no place for an expiry that clients would check. So there is no fix at this end. A client whose own timeout covers the whole call, pauses included, is safe.

**Cost.** None.

**Test.** `OpenBugsTest.aClientThatReadsLateGetsNoValueThatIsPastTheBound`, expected to fail.
