# A cached method that read nothing was taken to have a source, and its puts were lost

**Found by** a model-run test of plain Spring apps, before the release.

**Showed.** 0 of 10 puts were there after 3 s, if the method's default had a `Date` or a `ConcurrentHashMap`, if it added to a list of its own, or if it logged its argument's getter and returned null.

**Cause.** [The search](../spring-puts.md) takes every call that it does not know for a source.

**Fix.** A method that can give only null or an empty `Optional` may call its arguments, since nothing that it reads can become a value. For other methods, the search knows more of the JDK's plain classes, and that `add` and `put` read nothing.

**Rejected.** Letting such a method call anything. A second model-run test had it start an `@Async` loader, whose puts then had no bound: 10 of 10 were stale 15 s after another instance had evicted them.

Also rejected: following an argument's getters. A method that makes its value from an entity has a source, which its caller read, and its puts would have lost their bound.

**Open.** A default that is made by a call that the search does not know still counts as a source. The log warns at the first put.

**Test.** `SourceSearchTest`: `datedCart`, `nullAfterAGetter` and `nullAfterABeansWork`.
