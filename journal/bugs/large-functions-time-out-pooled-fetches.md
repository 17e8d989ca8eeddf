# Large functions timed out pooled lookups every 10 s

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It was never released.

**Showed as** 39 of 13,045 lookups timing out, where the query could reach 300 functions, and 654 of 5,580 with 1,500.

**Cause.** A [fix for a pooler's leftover settings](other-clients-set-local-changes-values.md) read all their text every 10 s, ahead of a fetch.

**Fix.** That fix is undone.

**Cost.** The bugs that it fixed are open.

**Test.** None, since no code reads that text any more.
