# A fleet that takes a name is split until every process has it

**Found by** the project's audit (`--parts faults --naming --upgrade-from`), once it again named a fleet in mid-upgrade.

**Showed as** `POLICY_SPREAD`, `TAKEOVER`, `STANDS_BY` and `POOLED` broken, with processes replaced in a seeded order. No value was wrong or stale.

**Cause.** Since [known-R1](known-R1.md), a named process links only with those of its name. In 0.5.0 it judged an unnamed one by its addresses.

**Open.** No fix was tried, since judging by addresses is what let two fleets share values. Naming a fleet in [the manual's order](../../docs/security.md#keeping-fleets-apart)
gives each half a controller and a relay, but the audit does not try that order.

**Test.** `FleetTest.aFleetThatIsTakingANameGoesOnSpreadingPolicies` is expected to fail.
