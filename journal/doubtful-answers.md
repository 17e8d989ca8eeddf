# Never renewing an answer that a fault could have given

## The problem

[Probation](probation.md) let a doubtful answer earn renewal after two minutes of agreement. A proxy that answered 404 for 131 s thus left 20 of 20 keys "not found" for 14.5 s more, which breaks the first promise.
The doubt also stayed on the server that had fetched the answer. Under a longer bound, peers kept an error for the whole bound.

## Options

| option | result |
| --- | --- |
| Wait longer before renewing | Moves the bug to longer faults. |
| End all doubtful entries once one of them is refetched and differs | Keeps most of the saving. But a fault of one shard ends unseen while the keys that are refetched are truly absent, so it is no proof. |
| Put a doubtful answer under the backend's longer bound | The bound allows a value that was once true. A fault's answer never was. |
| **Never renew it, and send the doubt with it** | Chosen. Only a fetch of that very key can show that a fault has ended. |

## What it replaced

`Probation` and its thirty levels in each stamp are gone, and one code marks a doubtful entry. So is the witness that an absent key needed to earn renewal, which doubled the requests for such a key.

## The cost

One absent key's fetches in an hour, in virtual time:

| the key is read every | on probation | now | reads |
| --- | --- | --- | --- |
| 0.2 s | 174 | 2,250 | 18,000 |
| 10 s | 24 | 360 | 360 |
| 5 min | 7 | 12 | 12 |

The first two minutes cost what they did. So the audit's trials, which count hits that early, still lose about 3 points to their 5% of absent keys.
A service's 404 is now doubtful under a longer bound with no feed too, and `trust_404` is allowed there.

## A wrong guess

Probation's entry rejected this design for its cost alone, and took "less than the fault's own length" for good enough. Long faults are the ones in which a wrong "not found" matters most.
