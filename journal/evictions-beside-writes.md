# How can an eviction commit with a write, and never harm it?

In 0.7.0 a Spring eviction was an insert on the writer's thread, in its transaction or through a second pool. Whatever went wrong with that insert went wrong with the write. Seven bugs had that one cause.

| option | verdict |
| --- | --- |
| Catch the insert's error | Wrong. PostgreSQL's commit then returns normally, and the write is lost. So does MySQL's after a deadlock. |
| Always send after the commit | Not built. A crash parts the two, so no cache could last. |
| Renew only caches with `watch` | Not built. It is the simplest, but sends an upgraded app's reads to its database. |
| **A savepoint, and a queue behind it** | Built. The rollback to the savepoint also proves that the transaction is alive. If it is not, the app gets the error. |

`BesideCaffeineTest` runs a table of propagations, hooks and faults on both caches, and compares outcomes and rows.

## Wrong turns

Reading the first version showed three faults. Each has a test, but only the first was reproduced:

- It took any failed `SAVEPOINT` for a lost transaction. MariaDB refuses savepoints in a transaction that has used an Aria table, and that transaction is fine.
- After a commit it also inserted on the transaction's connection, since a hook can still write there. A JPA session keeps that connection, and could be left in a transaction. Now only plain JDBC connections get that row.
- It asked for the connection of a scope that had given it back.

## Costs

An evicting transaction takes three round trips for up to 500 rows, where it took one for each row. Latency was not measured.
An eviction that [cannot be inserted](bugs/unsent-eviction-stays-stale.md) is now late, where it failed its write. Later, such a write came to [warn all instances first](bugs/last-unsent-write-is-missed.md).
