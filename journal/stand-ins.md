# Who serves a feed when every relay is lost?

Relays were a single point. With both dead for 15 s and later hung for 15 s, 18 simulated servers on lean backends lost 9 windows of 12, and 49.9% of pages were slow. Entries were not lost, but none lasted 2 s.

## Options

Only the last row was built here.

| option | verdict |
| --- | --- |
| Each server reads the feed itself when a poll fails. | An earlier trial, on nine real servers, lost one window. It did not cover hung relays, and a fleet of 400 would take 400 replication slots. |
| The controller names the stand-ins. | The controllers may be lost with the relays, and a side of a split may have none. |
| Stand-ins listen on a port of their own. | Each fleet would need a new firewall rule, and a thousand TLS handshakes would reach one server just as it took over. |
| Stand-ins always read every feed. | It is the simplest, but three app servers would decode each binary log for good, against a fault that is rare. |
| Stand-ins open a feed only when the relays are lost. | Redis, a temporary slot and Debezium have no history to go back to, so their entries would be dropped. |
| **One list for each feed: the relays, then ranked servers, over the peers' links. A feed with no history is always read.** | Chosen. |

The first plan spread every feed over the fleet. But a process shares its failover logins and its Debezium probes among its feeds of one database. Twenty backends on sixty servers would have logged in 600 times a second, where two relays log in 20 times.
So feeds are ranked by their URL, and those of one database share three servers.

Each server announces the feeds that it could read. So a server of 0.8.0, or one with another query, is never chosen, and no reader has to walk the fleet to find that out. A failure does not pass the duty on, since a backend that is down would then be tried by every server in turn.

## Results

| simulated | windows over | slow pages | most stand-ins of a feed |
| --- | --- | --- | --- |
| 18 servers, before | 9 of 12 | 49.9% | |
| 18 servers, seeds 1 to 3 | 0 | 0 | 3 |
| 400 servers, with relays dead for 6 s and later hung for 6 s | 0 | 0 | 3 |

Only three cores of a busy machine were free for real processes. So the same backends ran with 6 servers, 500 pages a second and 0.6 times the workers. One run each:

| real | windows over | slow pages |
| --- | --- | --- |
| Release 0.8.0, seed 1 | 10 of 12 | 64.5%, and the load did not keep up |
| Seed 1 | 1 of 12 | 0.12% |
| Seed 2 | 1 of 12 | 0.30% |
| Seed 3, with the returning relays at a low priority | 0 | 0.18%, and the load did not keep up |

Those miss the aim of 0.1%. The miss ratio did not rise in any window, and the windows in which the relays were lost had at most one slow page. Both lost windows are those in which two relays' JVMs started on the servers' cores.
A first try with `--servers 6` also cut the fleet's memory to a third, and had 76% slow pages with the relays well or not.

Six more real servers in three zones read PostgreSQL, MariaDB and Redis. These are the oldest evidence that any server had, sampled a few times a second. An entry stops hitting at about 1.5 s. No feed was reset, and none of 104,550 reads was stale.

| feed | first version: relays killed | hung | now, with a zone lost as well: killed | hung |
| --- | --- | --- | --- | --- |
| Redis, PostgreSQL's replication | 0.4 s | 1.1 s | 0.5 s | 1.1 s |
| Change tables | 2.5 s | 3.4 s | 0.7 s | 1.3 s |
| The binary log | 2.8 s | 4.4 s | 0.7 s | 1.4 s |

We had not reckoned with the 2 s for which a database's feed slept at its start. That wait protects a server that enters a new history, whose source may still read the old primary. A server that is in the history already needs no wait.
So the feed now holds back only its resets, and a stand-in starts its log from its first reader's position. Kafka's feeds keep their wait.
With a real broker and both relays hung for 12 s, an outbox's feed was silent for 3 s, and was not reset. Debezium's stand-ins also served with no reset, but that fleet was still starting, so the run shows no time.

Four servers were also rolled up from 0.8.0 and back, with Redis and PostgreSQL's replication. The old relays were hung half way, and killed at the end. No feed was reset, and none of 91,180 reads was stale.

## What the seeded faults found

`StandInsTest` runs the shipping code under kills, pauses and splits, and checks every answer against the backend's history. No answer was ever wrong, but the first version was slow in five ways.

| fault | showed as | fix |
| --- | --- | --- |
| Two peers have two links. When the link in use fell silent and closed, the idle link made the peer a candidate again. | Evidence up to 17 s old in a split | A peer that loses one link must speak on the other. |
| The return to the first relay, every 5 s, made a repeated poll go to a hung relay twice. | 1.53 s with a zone lost, against a limit of 1.49 s | A poll remembers whom it has asked. |
| A dead relay's refusal doubled the wait for the next server. | Waits of 0.8 and 1.5 s | Only servers that are at work count. |
| A poll that a stand-in held while it opened the feed was taken for a long round trip. | A wait of 3 s | Only relays can lengthen that estimate. |
| A new link counted as heard from, and so as busy and not silent. | In 90 random splits, the median of the oldest evidence was 4.6 s | It is now 1.5 s, and the worst 2.3 s. |

## Costs and limits

- A feed with no history has two or three more readers for good. Each PostgreSQL slot decodes the whole log, and each Debezium reader gets every other's probes. By arithmetic, five readers in place of two make that traffic about six times as much. `stand_ins: never` takes it back.
- A stand-in could have taken the last of PostgreSQL's senders from a standby, so it takes only spare slots, and gives them up. A fleet whose settings just fit its relays gets a warning, and no stand-ins for some feeds.
- In 25 of those 90 splits, which cut through zones, one side had none of the three stand-ins. That side lost the entries of the feed with no history. Only a reader on every server would cover that.
- While servers start one after another, each that ranks best so far opens the feeds with no history, and closes them 10 s after a better server joins. Four servers briefly had four slots, not two.
- A relay that answers, but cannot reach the feed, wakes no stand-in. A feed that is behind after a bulk load looks the same, and three more readers would slow it further.
