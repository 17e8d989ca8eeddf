# `plan` said that a backend had borne a load that it cannot bear

**Found by** a model-run test of the operator's tools.

**Showed as** 713 fetches a second under `most served`, for a backend that could serve 480.

**Cause.** The column showed the allocator's proof, which is not a count. It multiplies the rate by a steady slowdown, takes the highest single second, and includes guesses at servers that have not reported. Which of these gave the 713 is not known.

**Fix.** The controller also counts the answers that servers report, each once, and keeps the highest mean over about 10 s. That is `most served`, and only it can say "has borne that". `OVERLOADED` still goes by the proof, since a backend that queued only while it was slow can serve more when well. Between the two, the verdict is `untried`.

| case | truth | before | after |
| --- | --- | --- | --- |
| A flood, and a server's pause of 3 s | 480 | 621 | 475 |
| The same, with a pause of 8 s | 480 | 621 | 473 |
| A steady load, at a backend that turns four times slower | 223 at 30 s, and more before | 904 | 243 |

**Not chosen.** Lowering the proof itself. Shares and fetch budgets rest on it, and they need its forecast of a well backend.

**Cost.** A restarted controller counts from nothing, so it says `untried` more often. What controllers hand on has a fixed form, which 0.9.0 must read.

**Test.** `MostServedTest`.

**A bug in the fix.** The count first took the place of the estimate in the JSON's `proven_per_second`. A model-run test found that 0.9.0's `plan` then called 13 fetches a second `OVERLOADED` at a backend that bears 190. That field has its old meaning again, and the count is `served_per_second`.
