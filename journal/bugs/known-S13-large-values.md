# Volleys of 15 MB values delayed and failed other backends' pages

**Found by** an independent, model-run check of clients' records, and an independent, model-run test of the sidecar, from the project's own records.

**Showed as** 28 of 4,192 small pages failed, and 131 replies began after 600 ms, at a server with one core. [Returning large buffers to the system](tls-eviction-keeps-memory.md) made it worse: 283 to 505 failed on a busy machine, against 36 to 181 without that.

**Cause.** Each fetched value was copied whole into a fresh buffer, and with TLS encrypted whole, on the event loop that also runs other pages and their timers.

**Fix.** A fetched value over 256 KB stays on the heap, and goes to the socket 1 MB at a time, with a turn for other connections in between. The client still has 10 s for the whole reply. Three runs of four then failed no page. The fourth, with TLS on a busy machine, failed 4 of 3,548. A reply of many large hits is still copied whole.

**Cost.** Such a value stays on the heap until it is sent, within the clients' limit.

**Test.** `LargeValuesTest`.
