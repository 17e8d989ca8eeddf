# Reading and editing the fleet file

## A tree of fields, not data binding

Binding YAML to records is one call, but it lets YAML guess types (`name: no`), and its errors name Java classes.
The reader keeps each scalar as typed, with its line, and asking for a field is what makes it known. So a source type
needs no schema, and a misspelt field is still refused. Jackson gives an alias as the text of its anchor's name,
which would be a silent misreading, so aliases are refused. Variables are filled in after parsing, so a secret
cannot add YAML, and messages quote only what was typed.

Of 32 ways of saving a fleet file, 17 gave the same settings, 15 were refused, and none was misread. One refusal
did not name its cause, a no-break space, and now does. Nor was any of 29 forms of a scenario or 37 of a page log misread, at `3def95c`.

## Edits

The file is polled, and an edit counts once two polls agree: half of a file being written can be valid.

My first rule was to reopen any backend whose entry had changed. It was simple and wrong. Raising `max_fetches` in a slow
spell emptied that backend on every server at once, failed the waiting lookups, and fetched again the keys in flight.
Limits now change in place.

A new source takes a restart. That alone is not safe either: in a rolling restart, a server took the old source's values
from its peers, or had the new ones renewed by a relay that still followed the old. Peers and relays are therefore
asked for a backend's name with a hash of its dataset, and decline any other.

## Pooling that silently did not happen

The pool is most of the gain, and `pool: true` is the default, yet an operator could get none in four ways and be told nothing.

| how | now |
| --- | --- |
| No `--peer-listen` | On one machine a free loopback port is taken. Otherwise the log and `status` say so. |
| `--cell` without `--peer-listen` | The same on one machine; otherwise refused, since the operator has asked for a pool. |
| `--peer-listen 0.0.0.0:7300`, as the manual says, on Debian or Ubuntu, where the host's name is `127.0.1.1` | The first interface's address is given out. Before, every server told the others to dial themselves. |
| `pool: true` in an edit, after a start with `pool: false` and no `--peer-listen` | The log asks for a restart. Taking a loopback port at the start whatever `pool` says was built (`ee58a39`) and taken out: it opened a port that the operator had declined. |

Listening on `0.0.0.0:7300` by default would have pooled everywhere. It was not taken, because an upgrade would then open a port that serves cached values
to a network that nobody had chosen. The address of the link to a controller would be a better guess than the first interface, but a server joins without waiting for one.

## A controller on a port that nobody dials

With `controllers: [7410]` and no flag, a controller listens on 7400 and warns, and so does a relay. Taking the file's first loopback address was built (`f5e6553`)
and taken out. The file says where servers dial, which may be a tunnel or proxy that leads to 7400. With that on its own machine, a controller that had run under 0.3.0
could not start, and at a tunnel's far end it would move away unnoticed. The warning now also covers a file that lists the usual port only off loopback.

## Changing the secret

A listener tries both of its secrets on the dialler's proof, and answers with the one that fitted. The wire is unchanged, so an older process links as before.
Two designs were not built. A dialler that tries each secret in turn logs a failure for every link, and does nothing for Redis clients.
Taking a new secret from an edit of the file would spare the restarts, which empty the caches. But the secret usually comes from the environment, which an edit cannot
change, and links and clients that gave the old one would have to be found and closed.
