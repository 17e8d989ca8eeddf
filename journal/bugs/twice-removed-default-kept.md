# A default that came and went between two fetches stays in a pooler

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector. It showed for 100 of 100 keys, and is a case of the
open part of [removed defaults](pooler-keeps-removed-default.md), which has its cause and test.
