# A Kafka feed on one MySQL table surveyed every schema of the server

**Found by** an independent, model-run test of the latest database fixes. It was never released.

**Cause.** "Every table" had [grown to all schemas](other-schemas-dump-is-missed.md), and a source's `table` counted as "every table" unless it was a plain name in small letters. MySQL also spent time on tables that the user could not see.

**Fix.** A `mysql` source lends its table's name even if that has a schema, capitals or backticks. "Every table" first lists the schemas that the user sees, and asks only about those.

| two relays, and no writes | before | after |
| --- | --- | --- |
| MariaDB's cores, for `table: shop.prices` beside 5,000 other tables | 0.74 to 0.98 | 0.04 |
| MySQL's cores, for "every table" and a right on one of those | 0.28 | 0.08 |
| Fetches of 40 keys in 10 s, while another schema makes and drops a table | 200 | 2 |

**Cost.** A service's feed that lists no `tables`, and whose user may read every schema, still checks them all. Nothing shows which of them the service reads.

**Test.** `LentTableTest`.
