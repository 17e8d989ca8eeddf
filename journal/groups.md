# Groups of keys

**Problem.** A promotion had to name each of 500,000 keys, which reset the backend. Nothing could invalidate a whole backend on purpose.

## How a change says so

| option | verdict |
| --- | --- |
| A second list in `Changes` | Needs a new form in `ChangeLog`, the relay's log and link, the HTTP protocol, drops, and every later feed. A wrapper written for 0.6.0 would lose the list in silence. |
| **A wildcard among the keys:** `{sku17}*`, or `{}*` | Passes through all of those unchanged. A real key that looks like one only causes extra fetches. |

The cost is that 0.6.0 takes a wildcard for a key. A new relay resets such a reader, but a feed that it reads directly cannot be helped, so the manual says to upgrade first.

## How an entry finds out

A read compares its entry's own evidence with when its group's change was noted.

An exact map of groups must forget some, and then raise a floor under every grouped entry. With 65,536 records, one promotion of 70,000 products would end them all.
So `GroupChanges` forgets nothing, and hashes each group to two of 524,288 slots. By arithmetic, it wrongly ends 0.1% of older entries after 10,000 groups have changed, 3% after 50,000, and 72% after 500,000.
At 50 new groups a second, half of the unchanged entries last under two hours. A table that grows, or a slow sweep that writes changes into entries and clears it, would do better.

A slot keeps its last two changes. With only the time of the last, an entry could not tell when it had last been good, and every hot key of the group would miss at once. With the evidence of the last
alone, a second change would revive an entry that had missed the first. A later change to the key itself had the same trap. `GroupsTest.aLaterChangeDoesNotReviveAnEntryThatMissedItsGroups` holds both.

A clean stop writes the table into the entries, so a kept cache needs no new field. `{}*` has a slot of its own, and paces the refill as a reset does.

## Cost

A backend that has named no group reads one null field on a hit. One that has took 130 to 188 ns a hit in three runs on a busy machine, against 99 to 114. That was while each hit copied the hash tag out of the key, which it no longer does.
