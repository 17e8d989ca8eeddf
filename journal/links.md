# One kind of link

Reports, policies, peers and feeds all need framing, authentication, redialling and a way to notice a
black hole. They share one implementation, so each of those is tested and fuzzed once.

## Closing, not dropping

A full send queue first suggested dropping the frame, as every protocol here tolerates loss. But a home
that has said "I am fetching these keys" and then drops the answer leaves its asker waiting, while
pings show the home to be alive. A link therefore never skips a frame. It closes, which both ends see.

## Heartbeats

The first version (`6dd861a`) sent a heartbeat each second on every idle link, and closed one after four
silent seconds. A server with 100 backends and a cell of 63 has about 240 links, most of them idle in any
second. At 1,000 servers that is 100,000 links into the backends alone.

Speed matters only on a link in use. Now data must draw something back within two beats, four beats
without it close the link, and an idle link beats every 15 s. All of a process's links beat together.

Six idle servers with 100 backends, both versions at once in separate network namespaces on a shared
machine (`./tailblame up scenarios/thousand.yaml --servers 6 --relays 1`, then `scripts/fleet-cost`):

| | every second | on demand (`e03c76b`) |
| --- | --- | --- |
| cores for each server | 0.052 | 0.031 |
| cores for the backends' process | 0.157 | 0.095 |
| TCP segments a second, all processes | 8,251 | 6,370 |

That is about 310 segments a second less for each server. The price: a link that dies while idle is found
4 s after its next use, or after 20 s, where before it would already have been replaced.

Silence is counted in beats lived through, not in time. By the clock, a process that wakes from a pause
would close every link before reading what waits in it.

## Authentication

TLS with client certificates would do, but makes certificates the price of leaving loopback. A mutual
HMAC challenge needs only a secret. The dialler proves itself first, so someone who merely connects gets
nothing to guess against offline.

Without TLS, frames after the handshake are not signed. Signing each would cost a pass over every value
on the peer path, and would still leave values readable; TLS does both jobs.

Checking host names fits badly with peers that are found by address. Skipping the check would let any
certificate from the same authority sit in the middle, so the challenge signs the listener's certificate.

## Who is in a cell

The plan was a list from the controllers, merged with a static one, with rules for a restarted controller
whose list is still partial. It is simpler for nobody ever to announce a departure: every source only adds
addresses to dial, and the members are whoever has a link. A dead peer drops out when its socket closes,
which is sooner than any list could say, and a controller's death changes nothing.

Each server dials each peer, so a pair has two connections where one would do. One would need a rule for
who dials and for crossed attempts. With two, a reply returns on the link of its ask, so a server can
answer a peer that it has not heard of.

## Relays

A relay that restarts has an empty log, so every reader is "too old" and would discard that backend's
entries: restarting one process would empty a fleet. The relay instead passes such a poll upstream. That
also covers a cut-off relay still in an old epoch, which fails the poll rather than dragging its reader back.

Readers stick to one relay for each backend, rather than asking all and taking the best answer. Asking all
multiplies the relays' work by their number, and some sources give each relay its own epoch.
