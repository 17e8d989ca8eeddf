# How does an operator ask a fleet about one key or page?

## The problem

A storefront that was built on 0.8.0 could see that `reviews` had the blame, and no further. Nothing told which key held a page up, which keys were hot, or why one key missed.
A drop needed a Redis client, and gave no word of who had heard. The answers must come from 1,000 servers, embedded ones included, and add under 1% to a lookup.

## The way to ask

| option | verdict |
| --- | --- |
| The command dials each server's HTTP port | An embedded server has none, a sidecar's is optional, and the operator's machine would need a route to all. |
| Keys ride in the reports | They would reach every controller all the time, and from there metrics and saved reports. |
| One server asks its peers | It misses the servers that do not pool. |
| **A controller asks over its control links** | Chosen. Every server has one, already behind the secret and TLS. It needs a controller. |

Only the last was built. A question's frame starts with two bytes that no report or directive can start with, so those kept their bytes. The link's format, 6, says who can be asked.
A test asks 1,000 links on real sockets, which share one engine. No fleet of 1,000 processes has been asked.

A drop is not sent to every server. Each would announce it to all the others, which is a million frames at 1,000 servers, and a server of 0.8.0 could not confirm.
One server makes the drop, and reads from its pool who has heard. Only the rest are then told. Beside a real 0.8.0 server and controller, 3 of 3 servers confirmed, and the command took 0.8 s.

`hot` asks twice. A sum of each server's top ten is short by every server whose list a key just missed. The second question names keys by hash, so no server learns another's keys.

## What a lookup pays

- **Slow pages.** Blame already keeps one record for each backend that a page waited for. That record now also points at its slowest key. Only a page at four fifths of its goal is described, and only eight a tick of those that miss it.
- **Hot keys.** A whole round is sampled or not, by a hash of its start time, so a hit pays one test of a field. The stride follows the load, to about 200 samples a second.
  Sampling only on demand would cost nothing, but the first `hot` would take a branch that the compiler had left out, and so deoptimise the lookup path in the middle of an incident. That was reasoned, and not measured.
- **Last fetch.** Each fetch appends its hash, cause and tick to a ring. A table would cost each fetch a cache miss, and a search of the ring costs only the question.

Six sidecars ran 1,200 pages a second on three cores that other work shared, with the two builds side by side in one fleet:

| run | old, µs of event loop a page | new |
| --- | --- | --- |
| 1 | 982 | 947 |
| 2, places swapped | 816 | 817 |

Servers of one build differed by up to 6%, so those runs cannot show 1%. Both fleets were short of cores, and some lookups passed their deadlines.
A profile can: 101 of 24,829 samples, or 0.41%, were in the new code and the methods that it extended. That leaves out the few fields that a round now reads and writes in line.
An embedded hit, which is far cheaper than a sidecar's, has not been timed against the old build.

## What went wrong

- The first dashboard put its new script in saved reports too, which have no server to ask, and took a long report over its 200 KB.
- `explain` called a dropped key evicted, since the store remembers both alike. It now looks at recent drops first, and says "eviction or drop" after those are forgotten.
- A page that failed with no backend's error, or waited for an optional part, showed only `(app)` or `(optional)`. Blame is right to leave those out, but an operator needs the key and the error.
