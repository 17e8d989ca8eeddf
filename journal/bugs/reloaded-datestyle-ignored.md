# A reloaded order of dates is ignored by open connections

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector, which showed it on real processes for 100 of 100 keys.
It is the open part of [the database's order of dates](datestyle-default-ignored.md), which has its cause and test.
