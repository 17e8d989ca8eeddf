# A private change log in a fleet

## The problem

`ChangeLog.origin()` is a feed for an app that makes every write itself. Our own example used it, and nothing stopped a user from running three instances of
that example. An independent, model-run check of 0.6.0 did so: 13% of reads were stale, for up to 119 s, and no spot check fired. With a version
and a cell for each zone, 9% were.

## Options

Only the last was built. The others fail on paper.

| option | why not |
| --- | --- |
| Stop renewing once a peer in the cell has the same backend | A loader with no version does not pool, and other cells are not peers. Those were the two cases that were measured. |
| Renew only while a controller says that this server is alone | An instance that cannot reach the controller still writes to the database. So does one that has yet to join. And hits would end with the controller. |
| Mark each answer of the log as private, and let the engine refuse it | An app's wrapper that builds its own `Changes` loses the mark. |
| Refuse to start | A single instance with a controller is a documented set-up, and would stop working. |
| **The log stops vouching once its process joins a fleet** | |

## The choice

Joining a fleet marks the process, and every origin log in it then fails its polls with a message that names the fix. A mark on the whole process is
a global, which we otherwise avoid. It is also the truth: what makes the log unsafe is that its process is one of many, whoever reads the log and through whatever wrapper.
A log stays stopped after the process leaves, since the other instances go on writing while it drains.

`asSoleWriter()` restores renewal for data that only this process can write. `ChangeEndpoint` uses it, because the HTTP protocol has its own check for a second log.

## Cost

A single instance with a controller and its own log keeps entries for under 2 s until its owner adds that call. Instances that join no fleet cannot know
of each other, so that stays an assumption.

`SeveralWritersTest` failed before the change, with the old value after 2 s. `ShopTest` runs the example on three instances, on PostgreSQL's feed.
