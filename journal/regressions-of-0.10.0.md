# Did any old bug come back in 0.10.0?

Each bug that an independent, model-run test has found has a reproduction script, which shows it on real processes. The 461 scripts are not in the project.
305 are of bugs that 0.9.0 had fixed. The other 156 are of bugs that were open in 0.9.0, or needed mending then.

**No script showed a loss or a wrong answer that is not a known issue or an assumption of the promises.** One known issue, [the starved cold cell](#a-starved-cold-cell-is-worse-than-in-090), has become worse.

They ran on one virtual machine of 32 cores, whose other cores were busy. Most could use four cores, and had a network namespace of their own. The full CI shared those cores for part of the time.
Some bugs show only on idle cores, so a pass here is weaker than a pass alone. No script's control was run.

## The passes

| pass | commit | at once | scripts | right at first | right in a later run | not right in the end |
| --- | --- | --- | --- | --- | --- | --- |
| First: the 156 | 04561236 | Up to 7 on 5 cores | 156 | 136 | 4 | 16 |
| Second: those of the 305 that had not been right in an earlier run | 04561236 | The same | 7 | 3 | 4 | 0 |
| Third: drops, refusals, puts and others near the last fixes | a65a3b12 | The same | 83 | 83 | 0 | 0 |
| Last | f5401fe8 for the first 308, then f27e97bc | Up to 17 on 9 cores | 449 | 429 | 8 | 12 |

f27e97bc adds two small fixes to f5401fe8. All of the 305 ran in the last pass. Time ran out before 12 of the others had, so those ran only at 04561236. Six are of large fleets and full links, and were right there. The rest are S5, S6, S7, S9, S11 and S14, of which S9 and S14 were right.

## The scripts that were mended

No verdict's limit was changed. Fifteen were mended [as for 0.9.0](regressions-of-0.9.0.md#the-scripts-that-were-mended), and three more needed it.

| scripts | why | the change |
| --- | --- | --- |
| `quiet-second-jumps-limits`, `edit-in-outage-empties-backend` | They stop unless a backend first holds enough bytes. Their values are all dots, which a server compresses if it has the time. In the first, the backend held 52% of the cache where 60% is needed, and 54% with 0.9.0. | The values cannot be compressed. |
| `delayed-drop-outlives-bound` | A drop that no peer acknowledges for 1 s now answers `NOTDURABLE`, and the script demanded `OK`. | It accepts either while its fault is on. The 2 s still count from the drop's sending. |

## Those that were right only in a later run

The first four were faults of the scripts or of how we ran them. For the rest, the later run had fewer scripts beside it. That points to starved cores, but does not prove it.

| script | pass | first run | later run |
| --- | --- | --- | --- |
| `failed-move-slows-every-drop` | First | Our mistake: a namespace for a script that downloads a package | Right |
| `event-streams-raise-alarm` | First | Our mending lacked a jar to compile with. | Right |
| `quiet-second-jumps-limits` | Second | Not yet mended | Right |
| `edit-in-outage-empties-backend` | Last | Not yet mended | Right |
| `spring-stop-drops-handover` | First, and last | 180,700 and 392,163 of 1,000,000 keys were loaded again. | 219 and 115 |
| S9: a cold sidecar on one core | First | 2,374 of 30,092 pages failed. | 0 of 29,706, alone |
| S10: a direct link is cut | Second | 6 of 399 pages failed. | 0 of 360, alone |
| `lost-dns-packet-fails-lookups` | Second | One page timed out. | None |
| `refused-database-holds-every-page` | Second | The median page took 283 ms. | 1.8 ms |
| `install-over-old` | Last | The server was not ready in 30 s. It loaded no old class. | Right |
| `clean-stop-fails-peers` | Last | 1 of 14,111 pages timed out, and not during a stop. | 0 of 6,012 |
| `busy-groups-lose-cache-in-crash` | Last | It could not run, since 298 of 2,000 keys were not held before its crash. | Right |
| `allocator-turns-nan-for-good` | Last | It could not run, since its sped-up controller gave no reasons in time. | Right |
| `relay-restart-during-connector-stop-drops-entries` | Last | The feed was reset, and 100 of 100 unchanged keys were fetched again. The server logged that the log no longer reached back to its position. | Right. **This is still a known issue, with no cause found.** |
| S13: volleys of 15 MB values at a sidecar on one core | Last | One reply began after 600 ms, and three did in a second run beside about seven scripts. | None, in a third run, alone |

## The bugs that still show

They are [known issues](../docs/known-issues.md), [assumptions of the promises](../docs/promises.md#what-freshness-assumes), and one withdrawn promise.

| script | 04561236 | the last pass |
| --- | --- | --- |
| [`unseen-rollback-keeps-old-values`](bugs/unseen-rollback-of-memory-log.md) | 10 of 10 replaced values were served. | The same |
| R2: a lagging replica | 50 of 50 reads were stale. | The same |
| R3: a hidden cache | 50 of 50 reads were stale. | The same |
| R4: pinned logs | 100 of 100 reads were stale. | The same |
| `last-insert-id-becomes-zero` | The app got the id 0, as with any trigger. | The same |
| [R19](bugs/known-R19-second-fetch.md) | A service that ignores its timeout had 3 fetches of one key. | The same |
| [R20](bugs/known-R20.md) | The policy went back from 3 to 1. | The same |
| [`R21-fresh-waits-twice`](bugs/known-R21-fresh-waits-twice.md) | 10 of 10 fresh reads failed. | The same |
| [`new-relay-drops-others-slot`](bugs/new-relay-drops-others-slot.md) | All entries were dropped. | The same |
| `nginx-reload-fails-lookups` | 83 of 7,518 lookups failed. | 27 of 10,431 |
| `slow-fetch-joined-late` | 50 of 150 lookups failed. | 51 of 150 |
| `slow-backend-inside-deadline-fails` | 106 of 346 | 107 of 346 |
| S5: a sidecar shares its core with ten busy processes | 69 of 5,980 pages were late, the longest 841 ms. | Not run |
| S6: surges at ten servers, with 20 late pages allowed | 24 were, the longest 697 ms. It had five cores, and should have twelve. | Not run |
| S7: an embedded server on one core | 2,722 of 103,004 were late, the longest 14.8 s, and 100,568 failed. | Not run |
| S11: a cold cell of eight on three cores | 252 of 1,358 pages failed, beside other scripts. | Not run |

`debezium-probes-grow-with-square-of-backends` was right in both passes.

## A starved cold cell is worse than in 0.9.0

In [S11](bugs/known-S11-slow-backend-cold-cell.md), eight servers share three cores, and get their whole load at once. We ran it with no other script, in turn with 0.9.0. The full CI could use the same cores.

| build | pages of the 280 ms backend that failed, of about 1,480 |
| --- | --- |
| 0.9.0 | 6, 2 and 0 |
| 04561236 | 43, 34 and 136 |

Nearly all failed in the first 2 s. That fits the known issue of a server with under half a core, which reaches the warm-up's limit. With a limit of 100 s, the first server was still warming up when the script gave up at 90 s.
**Why this release does worse was not found.** We did not compare what each release has left to compile.
