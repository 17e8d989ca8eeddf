# A server stuck on an old policy was shown as not behind

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** "0 behind", 20 s after an edit that one server could not save.

**Cause.** A server counted only if it was three policies behind, and a settled fleet gets few.

**Fix.** One that has lacked a policy for 5 s counts too, and a warning names it.

**Cost.** None.

**Test.** `StuckServerTest`.
