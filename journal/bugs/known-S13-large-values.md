# Volleys of 15 MB values delay and fail other backends' pages

**Found by** an independent, model-run check of clients' records, and an independent, model-run test of the sidecar, from the project's own records.

**Showed as** 28 of 4,192 small pages failed, and 131 replies began after 600 ms, at a server with one core.

**Cause.** From reading, not from a profile: each value is copied whole, and with TLS encrypted whole, on the event loop that also runs other pages and their timers.

**Open.** Not tried. A large value could go to the socket in pieces, as that drains.

**Cost.** None.

**Test.** `OpenBugsTest.aLargeValueGoesToTheSocketInPieces`, expected to fail.
