# Volleys of 15 MB values delayed and failed other backends' pages

**Found by** an independent, model-run check of clients' records, and an independent, model-run test of the sidecar, from the project's own records.

**Showed as** 28 of 4,192 small pages failed, and 131 replies began after 600 ms, at a server with one core. [Returning large buffers to the system](tls-eviction-keeps-memory.md) made it worse: 283 to 505 failed on a busy machine, against 36 to 181 without that.

**Cause.** Each fetched value was copied whole into a fresh buffer, and with TLS encrypted whole, on the event loop that also runs other pages and their timers.

**Fix.** A fetched value over 256 KB stays on the heap, and goes to the socket in batches, with a turn for other connections in between. The client still has 10 s for the whole reply. Three runs of four then failed no page. The fourth, with TLS on a busy machine, failed 4 of 3,548.

Now any reply, of hits too, goes 256 KB at a time after its first 1.5 MB. With TLS and 32 clients, two runs then failed no small page, where the build before failed 16 and 49 of about 4,200.

**Open.** A loop still sends one batch to each client in a turn, so enough large replies at once can make it long. That is the server's doing: a timer on the same core was never over 8 ms late. A reply's hits are also copied out of the cache in one turn.

**Cost.** Such a value stays on the heap until it is sent, within the clients' limit.

**Test.** `LargeValuesTest`. `OpenBugsTest.aSmallReplyIsInTimeBehindAVolleyOfLargeOnes` is expected to fail.
