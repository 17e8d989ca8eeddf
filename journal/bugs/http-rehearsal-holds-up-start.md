# The HTTP client's rehearsal held up a starved server's start

**Found by** an independent, model-run test of starts.

**Showed as** a restart that logged nothing for over 60 s after it had reattached its cache. Another fleet was running on the same cores. There was no dump of its threads, and 119 more starts did not hang.

**Cause.** Before an `http` backend opens, its client fetches 600 made-up pages, one after another. That had no limit, and the server can neither join nor stop meanwhile. Beside twelve busy loops on one core, a restart took 42.5 and 41.8 s to open that backend. So this is very likely what was seen.

**A wrong guess** was a deadlock between two threads that initialise classes, since a restart now rehearses beside its start. Netty has such a cycle, between `HttpHeaders` and `EmptyHttpHeaders`, but the HTTP client always enters it at the first.

**Fix.** It ends after 3 s, once 12 pages have loaded the code. The same restart then took 7.7 and 7.1 s.

**Cost.** On a machine that slow, the first real fetches meet less compiled code.

**Test.** `HttpRehearsalTest`.
