# A short hang at PostgreSQL's balancer failed misses for 15 s

**Found by** an independent, model-run test of the connectors and clients.

**Showed as** failed lookups for 13.5 s after a hang of 1.5 s, with `sslmode=disable`.

**Cause.** A login waited 15 s for each reply, and four of them held every fetch thread.

**Fix.** Each reply of a login, and of a fetch connection's set-up, gets 2 s.

**Cost.** A server that takes longer over one step of a login needs `socketTimeout` in the URL.

**Test.** `LoginTest`.
