# An id with a trailing space outlived its row's write

**Found by** a model-run test of plain Spring apps.

**Showed.** 85 of 85 reads of `HALF ` gave a withdrawn coupon.

**Cause.** `utf8mb4_bin` pads, so that id finds the row `HALF`, whose write names another group.

**Fix.** On MySQL and MariaDB, no id that ends in a space is renewed. A write to a row whose id ends in spaces also names that id without them.

**Cost.** Such ids last under 2 s.

**Test.** `AppMysqlTest.aWatchRenewsNothingThatAWriteMayFailToName`.
