# A put was refused if the cache's only `@Cacheable` was on a lazy bean

**Showed.** A put by hand threw, until the cached method had been called.

**Cause.** A lazy `@Bean` that is declared by its interface hides its class, so the cache did not count as [one that holds copies](put-only-cache-loses-puts.md).

**Fix.** Before a put is refused, the beans' classes are read again, along with the classes that the methods of unmade beans construct. Making those beans would show more, but a lazy bean may do anything as it is made.

**Left.** A bean that its method takes from another factory shows nothing until it is made. The error names the property to set.

**Tests.** In `CacheableSetupTest`: `aPutIsTakenIfALazyBeanThatIsDeclaredByItsInterfaceFillsTheCache` and `aPutIsTakenOnceALazyBeanFromAFactoryHasBeenMade`.
