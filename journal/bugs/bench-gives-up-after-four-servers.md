# `bench` failed pages while part of a fleet started

**Found by** the project's own runs. Up to 0.8% of pages failed while a third of the servers started.

**Cause.** A page was given up once four servers, drawn at random, had refused its connection.

**Fix.** After one random step, the page goes round every server.

**Test.** `PageLoadTest.aPageFindsTheOneServerThatListensAmongManyThatRefuse`.

**Cost.** With every server down, a page makes more attempts before it fails. Such runs' failed pages cannot be compared with 0.7.0's.
