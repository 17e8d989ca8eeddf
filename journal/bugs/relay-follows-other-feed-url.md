# A relay with another feed URL renewed a server's entries

**Found by** an independent, model-run check of leads from reading the code.

**Showed as** 890 of 890 reads of ten changed keys stale, for 20 s.

The cause, fix, cost and test are those of [the other tenant's token](http-relay-other-tenant.md).
