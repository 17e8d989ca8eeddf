# One server's lossy route to a backend failed the others' lookups

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 6% of the healthy servers' pages timing out for as long as a quarter of one server's packets to a backend were lost. A total
cut failed none.

**Cause.** An asker fetched beside a home only after three late asks in a row, and most fetches on a lossy route are in time. Its repeats
joined the same stuck fetch.

**Fix.** An asker whose own fetches take under a fifth of the deadline fetches a key itself when the home is late with it. For the next 10 s
it does so at the first repeat, after 40% of the deadline. The script went from 185 failed pages of 2,918 to none.

**Cost.** A key that is slow everywhere, at a backend that is otherwise quick, may be fetched by its asker too. A backend that usually takes
over a fifth of the deadline gets no such second fetch, since it may be overloaded. The first lost fetch is saved only if the backend
answers within a tenth of the deadline.

**Test.** `SickHomeTest.lookupsAreServedWhenSomeOfTheHomesAnswersAreLost`, which failed about 380 of 6,000 lookups before.
`aBackendWithALongTailIsSeldomAskedTwice` holds the other side.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
