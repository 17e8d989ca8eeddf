# A hit behaved differently from its miss

**Found by** an independent, model-run test of the cache annotations.

**Showed.** A copy of `Stream.toList()` threw at `contains(null)`, and a record's default came back as a real value.

**Cause.** Kryo rebuilt such lists with `List.of`, and read records through their accessors.

**Fix.** `ExactCopies` keeps a list's tolerance of null, and reads records' fields.

**Cost.** About a byte more for each field of a record. The time was not measured.

**Test.** `PlainDataTest.aCopyOfAListTakesNullOnlyIfTheListDoes`, `aRecordIsCopiedFromItsFieldsAndNotItsAccessors`.
