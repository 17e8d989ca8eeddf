# Volleys of 15 MB values delayed and failed other backends' pages

**Found by** an independent, model-run check of clients' records, and an independent, model-run test of the sidecar, from the project's own records.

**Showed as** 28 of 4,192 small pages failed, and 131 replies began after 600 ms, at a server with one core. [Returning large buffers to the system](tls-eviction-keeps-memory.md) made it worse: 283 to 505 failed on a busy machine, against 36 to 181 without that.

**Cause.** Each fetched value was copied whole into a fresh buffer, and with TLS encrypted whole, on the event loop that also runs other pages and their timers.

**Fix.** A fetched value over 256 KB stays on the heap, and goes to the socket in batches, with a turn for other connections in between. The client still has 10 s for the whole reply. Three runs of four then failed no page. The fourth, with TLS on a busy machine, failed 4 of 3,548.

Now any reply, of hits too, goes 256 KB at a time after its first 1.5 MB. With TLS and 32 clients, two runs then failed no small page, where the build before failed 16 and 49 of about 4,200.

A loop still sent one batch to each client in a turn, so enough large replies made the turn long, and they all ended together. They now share one queue for each loop, which gets 10 ms a turn and finishes the replies
that have begun first. A large reply whose deadline passes in that queue is refused.

**Open.** The audit's volleys under TLS still made 1 to 10 pages late in three runs, against at least 2 before. Those runs had six slow cores, where the audit needs eight idle ones, so they show little.
A reply that begins in time can still end late, and its hits are copied out of the cache in one turn.

**Cost.** Such a value stays on the heap until it is sent, within the clients' limit.

**Test.** `LargeValuesTest`.

**In 0.7.0**, with TLS and 32 clients on a shared core: one run failed 61 of 4,245 small pages, and began 54 replies late. A quieter run failed none, and began 6 late. Replies of up to 1.5 MB still skipped the queue:
in virtual time, 64 of them held a small reply for 0.9 s.

**Since 0.7.0**, replies of over 64 KB skip the queue for only 25 ms of a turn. The rest join it, and are refused if their deadline passes there. That costs one more task in each turn that sends such a reply.
`LargeValuesTest.aSmallReplyIsInTimeBehindAVolleyOfRepliesTooSmallToQueue` now passes.
