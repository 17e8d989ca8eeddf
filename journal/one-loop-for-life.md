# Should a socket move between event loops?

## The problem

A calm server gathered its clients' sockets on the loop that has the links to peers, and spread them again under load. [That had saved](page-cost.md#one-loop-while-one-is-enough) 19% of a server's processor time.
Moves had already [cut replies](bugs/half-close-after-quiet-cuts-reply.md) and [leaked slots](bugs/reset-clients-leak-connection-slots.md). Then they [gave clients other keys' values](bugs/first-http2-page-is-garbled.md).

## Options

| option | for | against |
| --- | --- | --- |
| Move no socket until its protocol is known, and never one that speaks HTTP/2. | Three lines. | It is a fourth rule for a fourth case. Timers, TLS and notifications could each still act while a socket is between loops. |
| Accept on the first loop while the server is calm, and never move. | No move. | Apps keep connections for days, so a surge would find them all on one loop. Not built. |
| **A socket stays where it was accepted.** | One owner, which can be checked. | What gathering saved is lost. |

## What gathering still saved

`bench` of `peak.yaml` at 300 pages a second for each server, with everything on four cores of a shared machine. The builds took turns, with 45 s of warm-up and 25 s scored. The driver's work is the same in both, so its figure shows how noisy the machine was.

| servers | servers' cores, gathered | spread | ratio | the driver's ratio | p99 in ms, gathered and spread |
| --- | --- | --- | --- | --- | --- |
| 3 | 0.88 | 0.86 | 0.98 | 1.00 | 27.3, 27.5 |
| 3 | 0.90 | 1.07 | 1.19 | 1.28 | 27.7, 31.3 |
| 2 | 0.63 | 0.66 | 1.05 | 1.00 | 30.4, 30.4 |
| 2 | 0.66 | 0.79 | 1.20 | 1.19 | 31.3, 31.9 |

In the two pairs where the driver's cost held still, gathering saved 5% at most. The other two cannot be told from noise, so a cost of up to a fifth on a calm server is not ruled out. A large fleet was not measured.
A busy server had spread its sockets anyway, so the highest rate is untouched.

That is too little for a way to serve a wrong value, so moves were deleted. The code is `LoopPlacement` and `Seat` in release 0.9.0.
