# A manager that only some annotations name shared the default cache's values

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** 20 of 20 public reads gave the staff's price.

**Cause.** The app's only manager bean was taken for its default, though it was no default candidate. An app written for 0.7.0 may also have a side manager with no such mark.

**Fix.** Such a bean is not replaced. And a stand-in has entries of its own, and shares only evictions, so a wrong guess gives no wrong value.

**Cost.** A key that is read both ways is loaded twice.

**Test.** `OldManagerTest.aMethodThatNamesItsManagerSharesNoValueWithOneThatDoesNot`.
