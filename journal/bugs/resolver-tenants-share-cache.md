# One tenant got another's cached values

**Found by** an independent, model-run test of the Spring, HTTP and gRPC fixes.

**Showed.** With a resolver that has a manager for each tenant, a tenant was given another's value. A resolver's `NoOpCache` was cached too.

**Cause.** [The takeover of a configurer's resolver](configurer-keeps-caffeine.md) kept only each cache's name. 0.7.0 had twins, through its primary bean: a manager that chooses by tenant, a decorator that prefixes keys, and managers that are injected by field name.

**Fix.** The app's manager or resolver is asked at each call. Each store that it gives, in a class that is known to add nothing to a key, gets a numbered part of the backend. Other instances do not know the numbers, so with several parts an eviction covers its key's group in all of them. Any other class stores nothing. tailblame's manager is primary only beside at most one singleton of the app's.

**Weighed, not built.** Undoing the takeover brings the stale values back, and leaves the twins. Finding a decorator's tenant through a probe key writes to the app's cache, and leaks if only some keys get a prefix. Serving the app's own entry while tailblame vouches for it lets one tenant's load vouch for another's equal, stale value.

**Cost.** Each lookup also asks the app's manager. Tenants' caches last under 2 s. An app that has kept a Redis manager or a decorator caches nothing until it removes that.

**Test.** `AppManagersTest`. All its cases failed before.
