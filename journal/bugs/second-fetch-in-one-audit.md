# An audit saw eleven second fetches in one burst

**Found by** [the audit of 0.9.0](../audit-of-0.9.0.md), in 11 of 2.5 million fetches, while a service took 2.3 s.

**What the code allows.** By a reading of every path, a server sends a key again in only three cases: the service has answered; 2.25 s have passed since the source took the key; or an orderly close and a reset have shown that the request went unread. The time in the request's header is worked out as the request is written, so no wait for a connection is left out of it.

**What the record shows.** The service dated the first fetches of three servers within 11 ms, and their second fetches over 400 ms, from 1.5 to 1.9 s later. Counting 2.25 s back from each second fetch, the first ones were sent over 400 ms, and dated 350 to 750 ms late, all at once. That is what a stall of the service's one reading thread gives. The service closes no connection before the lifetime ends, so the third case does not fit.

**So** this is most likely [a request that took over 250 ms to be read](restart-fetches-key-twice.md), which has no fix. It is an inference: the record has no server's own times, and the run cannot be repeated.

## A second burst

One of [the trials of 0.10.0](../trials-of-0.10.0.md), `immutable`, had four more among 110,486 fetches. They were the keys of one batch, and overlapped by 31 ms. That run had only the processor time that another trial and a build left over.

The service was closing each connection as soon as it had read the request. Even so, two servers' pages timed out with no error from it, in the 0.7 s before it dated the first batch. So it was then reading requests about 0.4 s late.
One of those pages asked this server for keys next to those four, 510 ms before that date and 2.44 s before the second batch. That fits the same cause, and is again an inference. The trial kept the line when it had first call on the cores.

[The audit of 0.10.0](../audit-of-0.10.0.md) saw none in 8.1 million fetches, and measured that its services can lag while its clients do not.
