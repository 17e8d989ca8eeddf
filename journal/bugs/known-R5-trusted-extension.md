# An extension's IMMUTABLE function was trusted

**Found by** reasoning in [the proof](../postgres-proof.md), and shown on real processes by an independent, model-run test of the PostgreSQL
connector.

**Showed as** 200 of 200 keys staying stale, because hstore's `populate_record` reads the clock for `now`.

**Cause.** Any compiled `IMMUTABLE` function of an extension passed the proof.

**Fix.** Only those in a list pass. An extension type's input and output functions are judged too. The list is model-written from knowledge
of those extensions, and is not a proof.

**Cost.** A query that uses any other extension is served with no feed.

**Test.** The lines that end "not known to be pure" in `refused.txt`.
