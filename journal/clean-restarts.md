# Can a database's clean restart keep its entries?

Any restart of PostgreSQL or MySQL drops the backend's entries, with every feed. A database that was down for 10 s cost 6 windows in simulation, where a cache that kept its entries would lose 3.
An early release kept them, and [served stale values after a restore](bugs/pg-restore-behind-relay.md). This entry asks what could be proved. It is reasoning from the code, and **nothing here was built or run**.

## What must be shown

1. The new run has every write that a server may have fetched. A crash or a restore can undo a write that was fetched and not yet named, and nothing then names its key.
2. The feed has every write since its last round, including those of the new run's first moments.
3. No value came from a run in between, which a restore has since erased. To the database, such a run never happened.
4. The same rows still give the same values. A restart reads the configuration again, and is often made to change it.

| feed | what fails |
| --- | --- |
| PostgreSQL's replication, with a temporary slot (the default) | 2. The slot goes with the restart, and the new run takes writes before a new slot exists. |
| PostgreSQL's change table | 4. A reader [cannot see which settings a source's sessions get](bugs/reloaded-setting-stays-stale.md), so even a reload drops the entries. A restart includes a reload. |
| MySQL's change table and binary log | 1. Nothing that the feed's user can read tells a clean stop from a crash, or from a copy of the disk that was taken just after the last round. The binary log resumes after a relay's restart, and [not after the database's](binlog.md). |
| PostgreSQL's replication, with a lasting slot and its own source | None, on paper. |

So the first three go on resetting.

## The case that could be proved

A slot that was made in the old run, with statistics that were not reset, shows a clean stop of that very run: any recovery resets them. The slot holds every later write. Each fetch already compares its settings with the feed's.
The third point needs each run to keep an epoch of its own, since that is how a fetch from another run is found. The earlier entry said that no proof could exist, which was too strong. It holds only for an epoch that spans runs.

What is missing is a way to carry entries from one epoch into the next. It would take all of these:

- An answer that ends in another epoch, in `Changes`, in the relays' format and in the engine. Today every layer takes such an answer for a reset.
- A relay that reads the old slot to its end, after it has made the new slot. A fetch takes any active slot with its epoch's name as proof of the run, so that check must change first.
- A way to refuse the step to any source but PostgreSQL's own. An app's loader cannot tell runs apart, and would keep the values of an erased run for good.
- Relays and stand-ins that neither drop the old slot nor reset a server, until the relay that has that slot has had its turn.

A slip in the second or third serves a stale value with no end, and the gain is limited to one feed with one setting. So it was left undone. The test to write first is a cold copy, a run with writes while the relays are paused, and a restore.
