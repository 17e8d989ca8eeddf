# Lookups failed at each expiry of a token that its server gives again

Found by an independent, model-run test of set-ups from public projects. Misses failed for up to 0.85 s at each of five expiries.

**Cause.** Near the end we asked every second, so the 401 came too soon after a request to allow another. `expires_in: 0` was read as ten minutes.

**Fix.** A token that was first given over a second ago may be replaced at once, and 0 means now.

**Test.** `RotatingCredentialsTest.aTokenThatWasJustGivenAgainAsItRanOutIsReplacedAtOnce`.

**Cost.** The token server may get two requests in a second.
