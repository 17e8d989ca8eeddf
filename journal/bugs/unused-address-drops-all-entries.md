# A name's unused address ended the feed, and dropped all entries

**Found by** an independent, model-run test of the connectors and clients.

**Showed as** 1,000 of 1,000 unchanged keys fetched again, when a standby's name moved or a Redis name lost a spare address.

**Cause.** A feed's session ended if any address that its hosts had at its start was gone.

**Fix.** Redis's feed ends only when its socket's own address has left the name. PostgreSQL's [asks what a new connection reaches](known-R6-old-primary.md) instead.

**Cost.** None.

**Test.** It went with the mechanism in ecae5c45, since Redis's feed no longer compares addresses.
