# Fuzzing

## What backends send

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

## The long run

15 seeds (2401 to 2406, 2501 to 2505, 2601 to 2602, 2701 to 2702), on commits from `26a9c12` to `f7b6130`, with a 512 MB heap. Each was
[the command below](#a-longer-run), cut down to the tests that fuzz, and took about 11 minutes on one core of an AMD EPYC.

| input | million cases |
| --- | --- |
| The Redis protocol: whole, split and damaged | 45 |
| Handshakes and frames | 30 |
| Peer messages | 15 |
| Reports, in both formats, each then put through a controller's round | 30 |
| Controllers' messages, in both formats | 30 |
| Policies, in both formats, each then applied to a store | 30 |
| A relay's polls and answers | 30 |
| The saved policy | 15 |
| Learned state | 18 |
| HTTP feed and batch replies, `since`, keys in URLs, whole responses | 68 |
| PostgreSQL's replication messages | 15 |
| Redis's reply to `MGET` | 15 |
| The fleet file and scenarios | 6 |
| Page logs | 8 |

In these 354 million cases no parser hung, passed its cap on memory or gave a wrong answer, and one case found a bug. With seed 2505, a
report gave its policy the largest possible counter. The controller adopted it, and its rounds then failed with an overflow
whenever they had a policy to issue. A counter over 10^18 is now malformed, and that seed passes.

For 0.3.0 the documented command ran whole at `7c25265`, with six new seeds (3271, 3272, 3281, 3282, 3291 and 3292) and a second secret
in the fleet file and the handshake, and at `e1e7acc` with four more (4261, 4271, 4281 and 4291). It found nothing.

The `Authorization` header was added later, and a million cases with each of seeds 1, 2 and 3 found nothing. Its one bug was in good input: a bearer token
was read as Latin-1, so `curl` could not give a secret with a letter outside ASCII.

At `f72281b`, a million cases of every fuzzer with seed 61 found nothing.

The fuzzer has no feedback from coverage, so it finds little that is more than a few edits from its samples.

Before the run, the fleet file and scenarios had no fuzzer, and the Redis protocol's always used the same seeds and had no caps.
The latter then failed on four seeds through its own fault. Its rig kept every embedded event loop, the collector paused, and a
timer of 200 ms closed the channel in mid-case. It now freezes time and renews the rig, and passes on those seeds.

Not fuzzed: what Netty, Jedis, the JDBC driver and Jackson parse for us, a few one-line splits such as `pg_current_snapshot()`, and the
messages between the lab's own processes. 6,296 damaged requests to the five ports of a live server and controller left both
serving, with no error logged.

## A longer run

This takes about 12 minutes on one core:

```sh
mvn test -pl lab -am -Dtest='io.tailblame.cluster.**.*Test,*FuzzTest,PgOutputTest' -Dfuzz.cases=1000000 -Dfuzz.seed=2
```
