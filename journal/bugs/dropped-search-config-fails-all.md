# A default that a login only warns of failed every fetch

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 100 of 100 lookups failing after the database's default text search configuration was dropped. [An earlier
fix](changed-role-default-serves-old-schema.md) caused it.

**Cause.** Each stored default was assigned with `set_config`, which raises an error where a login goes on.

**Fix.** Each is tried as a connection opens, and passed over if it is invalid. One that goes bad later has its connection replaced. The
feed no longer compares that setting, which no proved query can read.

**Cost.** A round trip for each such default, as a connection opens.

**Test.** `DefaultsTest.aDefaultThatALoginOnlyWarnsOfIsPassedOver`.
