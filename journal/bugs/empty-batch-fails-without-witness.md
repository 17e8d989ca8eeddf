# Every lookup failed in a region that had no items

Found by an independent, model-run test of [the proof of absence](grpc-zero-status-gives-not-found.md). 100 of 100 failed, and none in 0.7.0.

**Cause.** The empty reply repeated its region, or had another message for people, so it looked unlike a success. No key of that region could be a witness.

**Fix.** A field that repeats a shared part of the request is ignored. Beside a usual word for success, another field's change gives a "not found" that is not renewed.

**Left.** With a changed message, no status and no witness, the keys fail. An outage looks the same.

**Test.** `AbsentKeysTest.aRegionWithNoKeyThatCouldBeAWitnessFailsNoLookup`.

**Cost.** An outage that says `"status": "ok"`, and has no word for an error, gives "not found" while it lasts.

**Since then** a status of success excuses [only words for absence](unknown-words-give-not-found.md), and a message that starts with "No". The usual sentences, such as "No results found", need no status: `AbsentKeysTest.aUsualWayToSayThatThereAreNoItemsNeedsNoWitness`.
Two cures for other sentences were rejected, since each gives a false "not found". Any plural after "No" also fits "No servers". Learning the message of an empty reply that a witness then confirms would learn an outage's message as the outage ends.
