# The replicas' heartbeat stopped subscribers to a publication of all tables

**Found by** an independent, model-run test of the connectors. The subscriber got no later write, and the owner's dump failed.

**Cause.** The publication took in a table that the subscriber lacked. Debezium's probe table is a twin.

**Fix.** These tables must be logged, so the script refuses, and prints the table to make on each subscriber.

**Cost.** One more step for such databases, since a publisher cannot see its subscribers' tables.

**Test.** `HarmlessSetupTest.aSubscriberToAllTablesGoesOnGettingTheUsersWrites`.
