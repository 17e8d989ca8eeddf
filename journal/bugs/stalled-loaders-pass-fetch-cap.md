# A stalled database got many times `maxFetches` from an app's loaders

**Found by** an independent, model-run check of clients' records. In a stall of 20 s, a cap of 8 let 64 loads through, and the default cap 2,048 keys.

**Cause.** A load that [ignored its interrupt](running-loader-loses-its-key.md) gave up its place, so that dead sockets could not stop a backend. Each lifetime then added a whole cap.

**Fix.** Such loads count toward the cap, but for one key. If a later load returns, the database is not stalled, and up to one cap of them stop counting. So a stall gets the cap and one more, and nothing gets over twice the cap.

**Cost.** Loaders with no timeout that hold twice the cap on dead sockets, or the cap and the next key too, stop that server's loads until one returns.

**Tests.** `SourceConcurrencyTest.loadsThatIgnoreTheirCancelKeepTheirPlacesUntilTheyReturn` and `loadsOnDeadSocketsGiveUpOneSetOfPlacesOnceALaterLoadReturns`.
