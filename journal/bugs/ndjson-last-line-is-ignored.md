# A batch's last line could not say that its lists were cut short

**Found by** a model-run test of services' replies, on real processes.

**Showed as** short lists on 10 pages of 10, 10 s after an error line or a `has_more` line.

**Cause.** A line with no key was skipped, so `success` and the signs of paging saw nothing. With `items`, a later line's members overwrote an earlier line's.

**Fix.** `Envelope` takes a part from each line, and is as good as its worst part. With `many_per_key`, an unusual member that speaks of trouble makes the lists doubtful. `next_cursor`, `nextToken` and their other spellings count as signs of a further page there, unless `has_more` is false. Without that exception, an independent test failed every lookup of a service whose last page has a cursor to resume from.

**Cost.** A service whose replies gain such a member for good has no lasting `many_per_key` hits for ten minutes, unless it declares `success`.

**Test.** `ReplyRulesTest.aLineWithNoKeyCanSayThatAKeysListIsNotWhole` and `anUnusualLineLeavesAKeysListDoubtful`.
