# A change table renewed values through some migrations and spellings

**Found by** an independent, model-run test of the change table. None of it was released.

| showed as stale, for as long as it was watched | cause | fix |
| --- | --- | --- |
| A schema or database that was swapped by rename, and swapped back | The catalog was as before, so the epoch was too. | The epoch has the schema's and database's row versions. A reader that was refused also resets. |
| A key with a date or a time | The trigger spelt it with the writer's `DateStyle` and `TimeZone`. | The trigger's function sets those itself. |
| `ALTER POLICY`, a renamed enum value, or a replaced view | They change no row of the table's own. | The epoch has their row versions. |
| A group whose column holds `}`, or a key such as `$sku:*` | The logged key was no wildcard. | A reader cuts the group at the first brace, as lookups do. Other stars are refused. |

**A wrong turn.** The longer catalog query passed the planner's threshold for JIT, which took 30 ms in each round. It now turns JIT off.

**Still assumed.** A replaced function changes no watched row, and its owner must name every key. A table that hides a watched one, and goes again while no reader runs, leaves no trace, unless [the source checks its own change table](undone-policy-stays-cached.md).

**Cost.** `GRANT` on a watched table's schema or database now drops the entries.

**Test.** `ChangeTableTest`, from `ddlAroundAWatchedTableStartsAnEpoch` to `aKeyWithAStarThatNamesNoGroupIsRefused`.
