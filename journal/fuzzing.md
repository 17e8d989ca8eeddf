# Fuzzing what backends send

The wire's parsers were fuzzed from the start. Those that read a backend's replies, the allocator's learned state and
page logs were not, since their input comes from trusted places. But a parser that hangs or guesses does the same harm
whoever damaged its input, so the wire's fuzzer moved to a module of its own, and learned to splice in words.

| parser | found | now |
| --- | --- | --- |
| PostgreSQL's replication messages | A negative length threw an unrelated exception. Reading on from that showed that one can also loop for ever, and that a column of unknown kind counted as a key that had been read. | Refused, which restarts the feed. |
| The same, only with seed 2 and more cases | A table that names its key column twice made a delete name no key. | Refused. |
| Redis's reply to `MGET` | A negative length threw an unrelated exception. | Refused. |
| Page logs | `1e-9999999995` escaped from Jackson as a `NumberFormatException`, with no line number. | A message with the line. |
| HTTP feed and batch replies, `since`, keys in URLs | Nothing. | |
| Learned state, read and then stepped from | Nothing, but that `readUTF` takes 393 KB for a name that claims 64 KB. Its cap allows for that. | |

No healthy server sends any of these. The one bug here that a healthy one could meet was out of a fuzzer's reach, and
came from multiplying the limits: 8,192 keys of 1,024 escaped bytes make a 24 MB feed reply, and replies shared a value's
limit of 16 MB. The feed then asked for the same reply for ever. It served nothing stale, but it renewed nothing either.

Damage that leaves a message well formed cannot be detected, so the tests assert what must hold of any input that is
accepted: a value is a whole record of the reply, a position never goes back, a key stays in its place in the URL.
One such assertion was wrong at first: damage can make a valid table whose key is its second column, which the delete that
followed left null. After a table's description, that delete now holds the key in both.
