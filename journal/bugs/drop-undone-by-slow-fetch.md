# A fetch from before a drop was stored after it

**Found by** an independent, model-run follow-up of other tests' leads.

**Showed as** 20 of 20 dropped keys giving the old value, still 5 s later, after a write that the feed did not name.

**Cause.** The drop was compared with evidence that the feed had raised; see [fresh-read-takes-earlier-fetch](fresh-read-takes-earlier-fetch.md). In a pool, the key's home also handed the old value back after 1.5 s.

**Fix.** A value fetched before a drop is neither stored nor renewable, and for 2 s the key's misses skip all caches. The drop is [sent to the cell](drop-misses-other-servers.md).

**Cost.** A fetch at the home.

**Test.** `UnannouncedWriteTest.aDropIsNotUndoneByAFetchThatBeganBeforeIt` and `aHomeDoesNotHandBackWhatWasDropped`.
