# Reading and editing the fleet file

## A tree of fields, not data binding

Binding YAML to records is one call, but it lets YAML guess types (`name: no`), and its errors name Java classes.
The reader keeps each scalar as typed, with its line, and asking for a field is what makes it known. So a source type
needs no schema, and a misspelt field is still refused. Jackson gives an alias as the text of its anchor's name,
which would be a silent misreading, so aliases are refused. Variables are filled in after parsing, so a secret
cannot add YAML, and messages quote only what was typed.

Of 32 ways of saving a fleet file, 17 gave the same settings, 15 were refused, and none was misread. One refusal
did not name its cause, a no-break space, and now does.

## Edits

The file is polled, and an edit counts once two polls agree: half of a file being written can be valid.

My first rule was to reopen any backend whose entry had changed. It was simple and wrong. Raising `max_fetches` in a slow
spell emptied that backend on every server at once, failed the waiting lookups, and fetched again the keys in flight.
Limits now change in place.

A new source takes a restart. That alone is not safe either: in a rolling restart, a server took the old source's values
from its peers, or had the new ones renewed by a relay that still followed the old. Peers and relays are therefore
asked for a backend's name with a hash of its dataset, and decline any other.
