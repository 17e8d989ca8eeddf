# A controller never again asked a server whose namesake had gone

**Found by** a model-run record of a fleet under faults.

**Showed.** A second process took a running server's id, and was then stopped. `explain` said "no link" of the first until a restart. With no pooling, every `drop` exited with 1.

**Cause.** `Asker` kept one link for each name, and the newer link's close removed the name.

**Fix.** It keeps the displaced links, and goes back to the newest of them.

**Test.** `AskerTest.aServerIsAskedAgainOnceItsNamesakeHasGone`.
