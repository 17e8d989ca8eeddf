# A hashed key was evicted on one instance

**Found by** a model-run test of plain Spring apps.

**Showed.** With the key `Objects.hash(id, region)`, all 166 reads on another instance were old.

**Cause.** An enum's hash differs between JVMs, but the key was a plain number.

**Fix.** At each miss, `KeySpelling` asks whether a generated or computed key has letters and digits that no argument accounts for. From then on, any eviction that this instance hears clears that cache. The reader decides, so it also covers evictions by hand, and writers of an older release.

**Cost.** Such a cache hits less while it is written. A hash that the app passes as an argument, or by hand, cannot be told from an id.

**Test.** `AnnouncementsTest.anyEvictionEndsAKeyThatIsAHashButNotOneThatIsMadeOfItsArguments`.
