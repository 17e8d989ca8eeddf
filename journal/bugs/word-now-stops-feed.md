# The label 'Buy now' got a query refused for reading the clock

**Found by** an independent, model-run test of the connectors and clients.

**Showed as** no feed for a query with that text and any constant date.

**Cause.** If the tree had a date, the whole text was searched for the clock's words.

**Fix.** Each such word is misspelt in turn, and the query parsed again. Only one that then breaks a date was read from the clock.

**Cost.** One more parse for each such word, when a feed starts.

**Test.** The lines with 'Buy now' in `followed.txt` and `refused.txt`.
