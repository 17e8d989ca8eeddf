# A dropped slice was still served on the dropping server

**Found by** an independent, model-run test of earlier leads. Straight after `TB.DROP prices:{~7}*`, 73 and 93 of 200 reads gave the old value.

**Cause.** The check of a server's own drops looked up `{}*` and the key's group, but not its slice.

**Fix.** `WildcardHashes.latestFor` looks up all three.

**Test.** `ReplacedValuesTest.aDroppedSliceEndsAtOnceOnTheServerThatTookTheDrop`.

**Cost.** One more probe of a table, just after a wildcard is dropped.
