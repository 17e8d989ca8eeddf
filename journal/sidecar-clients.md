# What a client can do to a sidecar

The problem: Redis replies come in order and clients can be slow, broken or greedy, yet no client may cost another
its answer, and no value may be sent after its lease.

## Where replies wait

In Netty's outbound queue a reply is out of reach, and its lease can run out there. So replies wait in our own queue,
and a batch is handed over only when the kernel has taken the one before. The lease is checked at that moment, and a
late reply becomes errors. I considered closing a connection whose half-sent reply outlives its lease. That would cut
off an app for any pause of its own over half a second, and the kernel's buffers hold bytes that we cannot recall
anyway. So the bound is kept at the hand-over, and the manual says so.

Pipelined pages start at once rather than in turn, or ten slow pages would take ten deadlines. The time that a
finished page then spends in line is counted as outside the cache. Otherwise a backend that answered in 2 ms would be
blamed for a 400 ms page.

## Who pays when memory runs out

A limit for each connection does not bound 10,000 of them, and refusing whoever asks next punishes the wrong client.
There is one budget, and the connection that holds most is closed.

I first counted only encoded replies. But a fetched value sits on the heap until the slowest lookup of its page ends,
so one page of 1,024 misses of 1 MB would fill a 1 GB heap. Values are now taken from the engine and charged as they
arrive. Six such clients at once, against real Redis and HTTP backends, got errors or were closed, and the process
peaked under 1 GB. The same test killed a server whose source answers inside `fetch`, as the engine then held every
answer until it had sent every batch; that too is mended. What no budget covers is values still inside a source's own client.

## Errors inside an array

A failed lookup must not be nil, which means "not found". Failing the whole `MGET` would throw away 49 good values.
An error element is legal in both protocols, but clients differ: redis-cli and node-redis keep it in its place,
Lettuce fails the command, and Jedis's `mget` throws `ClassCastException`. None takes it for a value or a nil, which
is what matters, and the manual gives the way round for each.

## Fuzzing

A million seeds of damaged commands, each sent whole and in random pieces, gave the same well-formed replies and left
no buffer held. They found no fault. The suite runs 3,000.
