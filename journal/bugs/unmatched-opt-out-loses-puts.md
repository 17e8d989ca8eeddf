# A property that missed its cache was ignored

**Found by** a model-run test of plain Spring apps.

**Showed.** With `enabled=false` set from the environment, 0 of 20 codes in `loginCodes` were accepted.

**Cause.** Spring Boot lower-cases such a name, and drops punctuation from one with no brackets. The starter needed the exact name.

**Fix.** `CacheNames` matches names by their letters and digits. It stops the app for a name that is one slip from an annotated cache, for two spellings of one name, and for a property under `caches` that binds to nothing.

**Cost.** An app that has a declared cache `product` beside an annotated `products` must declare that one too.

**Test.** `CacheNamesTest`.
