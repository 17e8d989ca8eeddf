# A client that reads late can get a value that is over 2 s old

**Found by** reading the project's own records.

**Showed as** No run has shown it, but a test does: a reply that is read 3 s after a later write still holds the old value.

**Cause.** Freshness is checked as a reply is handed to the socket. After that it is in the kernel's buffers, or the client's.

**Open.** No server can mend it. Take two histories: a reply reaches the client's machine at once, and the key is then written. In one the client reads the reply before the write. In the other it is paused, and reads it 3 s after. TCP has acknowledged the same bytes at the same times, so the server sees no difference. The first needs the value, and the second must not get it. A Redis reply has no place for an expiry that clients would check. A reset sent after 2 s would close every idle connection, and could not reach bytes that a client's library has buffered.

A reply that is larger than the socket's buffers does show a slow reader, and the server could close the connection once the lease ends. That is not done. It would fail every large reply on a slow link, though nearly all are unchanged, and the reply's last megabytes would stay exposed as above. Replies that wait behind another are checked, and become errors.

In each case the value was under 2 s old at some moment between the request and its reply. A client whose own timeout covers the whole call, pauses included, is safe.

**Cost.** None.

**Test.** `OpenBugsTest.aClientThatReadsLateGetsNoValueThatIsPastTheBound`, expected to fail.
