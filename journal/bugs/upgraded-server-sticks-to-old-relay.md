# An upgraded server stayed with a relay that could renew nothing for it

**Found by** an independent, model-run test of the upgrade from 0.5.0. It was never released.

**Showed as** 5 of 8 upgraded servers fetching all 100 unchanged PostgreSQL keys at every read, with one old relay and one new.

**Cause.** A slot's epochs had changed their form, but the dataset had not. So the old relay answered, with good evidence that matched no fetch, and the server had no reason to try the other.

**Fix.** The dataset names the form. As [for HTTP](upgrade-loses-http-feed.md), a relay of the other release refuses, and the server moves on.

**Cost.** Servers of the two releases do not pool PostgreSQL backends.

**Test.** `DatasetTest`.
