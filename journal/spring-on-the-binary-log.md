# How does a Spring app follow MySQL with no trigger, beside instances that have them?

Spring's `watch` put triggers on the app's tables, and its table of evictions had three triggers and three procedures of its own. So every [harm of triggers](binlog.md) reached any Spring app on MySQL, with no way out. The binary log already served `watch` as it stood. The hard part was evictions, since instances of one app may differ: one is of 0.8.0, another started before a right was granted.

## Where evictions go

Only the last option was built.

| option | verdict |
| --- | --- |
| Keep the change table for evictions, and move only `watch` | It leaves triggers that keep a dump from loading, and a table that grows with no reader. |
| A second, plain table, with both written during a move | An instance that cannot read the log makes the change table after another has started without it, and the two then miss each other's evictions. |
| One table, with a thread that deletes old rows | Those deletes can break a point-in-time recovery, and a change table counts each as a loss. |
| **One table, and each writer deletes its own rows before it commits** | The log has the keys, and the table stays empty. |

The writer picks its row's id. If the table is still a change table, its trigger replaces that id, the delete finds nothing, and the row stays for the old readers. So no writer needs to know which kind the table is, and a log's reader hears writers of both kinds.

Three details keep writers from blocking each other. A delete that finds nothing locks a gap, so the ids lie above every id that a change table uses. All of a statement's keys replace one row, so the delete is one lookup by the primary key, and never a scan. And the statement is a `REPLACE`: the first draft's `ON DUPLICATE KEY UPDATE` needs a right that users of 0.8.0 were never given.

## The default

An app reads the log if it can. Otherwise it uses triggers that are already there. Otherwise it keeps each value for under 2 s, and logs both cures. It makes triggers only with `mysql.triggers=true`.
Making the evictions' own triggers unasked would have kept lasting hits on a default MariaDB, which has no log, but at the price of the user's dumps.

Each cache with `watch` has a reader of its own, so an instance receives the log several times. One shared reader would need several keys for each table, and one altered or unfit table would cost every cache its entries. It was not built, and an app with many such caches on a busy server would gain from it.

## A move, on real processes

Two instances of 0.8.0 with triggers were rolled to this version, the logged scripts were run, and one instance was rolled back. One client wrote up to four times a second, and another checked each read against the 2 s bound. On MariaDB one instance was still of 0.8.0 when its triggers went.

| | reads | stale | writes | failed |
| --- | --- | --- | --- | --- |
| MySQL | 19,873 | 0 | 755 | 0 |
| MariaDB | 14,670 | 0 | 602 | 0 |

Milliseconds for an evicting transaction of two updates, as means of 400, three runs each. The first two columns ran alternately. Both databases ran at once on three cores of a busy machine, so only large gaps mean anything.

| | 0.8.0 | this version, triggers in place | this version, triggers gone |
| --- | --- | --- | --- |
| MySQL | 11.6, 10.1, 13.2 | 11.3, 10.0, 17.1 | 5.6, 4.1, 4.1 |
| MariaDB | 5.9, 5.9, 5.9 | 5.9, 6.8, 7.0 | 6.6, 7.1, 6.2 |
| MySQL, with a `REQUIRES_NEW` row | 10.8, 12.4, 16.0 | 22.3, 13.8, 35.1 | 15.1, 14.2, 15.1 |
| MariaDB, with a `REQUIRES_NEW` row | 10.9, 10.8, 9.1 | 16.5, 16.8, 11.4 | 12.4, 10.5, 10.1 |

The delete is one more round trip. The last two rows pay for [the warning before a suspension](bugs/suspended-write-not-evicted.md), which made such a write 1.1 to 2.2 times as slow.
