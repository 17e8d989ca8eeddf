# Stalled fetches held the memory that other backends' large values needed

**Found by** an independent, model-run reading of the PostgreSQL connector, and shown by its test.

**Showed as** a healthy backend's large value failing with "too many large values are arriving at once", while none was arriving.

**Cause.** Each fetch takes 1 to 4 MB for values of unknown size, and holds it until the database answers. Enough stalled backends held the
whole budget.

**Fix.** Such guesses leave half the budget free. A fetch that gets none asks for the sizes first.

**Cost.** A second statement for some batches, once half the budget is in use.

**Test.** `QueryTest.backendsThatStallLeaveRoomForAnothersLargeValue`.
