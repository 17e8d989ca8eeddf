# A decoder's exception got past catch (LookupException)

**Found by** an independent, model-run test of the connectors and clients.

**Showed as** a raw `NumberFormatException` from `get`, `getAll` and `getFresh`, which skipped the app's fallback.

**Cause.** An encoder's failure went through the engine, which wraps it. A decoder runs after the lookup has ended, and its failure was passed on as it was.

**Fix.** All decoding goes through one method, which fails the lookup with a `LookupException` of kind `BACKEND`, and that cause.

**Cost.** An app that caught its decoder's exception must look at the cause.

**Test.** `AppCodeCasesTest.aValueThatCannotBeDecodedFailsAsAnyLookupDoes`.
