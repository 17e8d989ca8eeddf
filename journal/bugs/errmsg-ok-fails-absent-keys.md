# A service that says `"errmsg": "ok"` failed every absent key

**Found by** an independent, model-run test of the clients and connectors. 60 of 60 such lookups failed.

**Cause.** Any text in a member that is named for errors counted as an error.

**Fix.** The usual words for "no error" count as a zero does. Learning the text from full replies was rejected, since [those can have a real error](outage-warning-is-learned-as-success.md).

**Cost.** None is known.

**Test.** `AbsentKeysTest.aMemberForErrorsMaySayThatThereIsNone` failed without the fix.
