# A collation that ignores case was accepted for a key

**Found by** a model-run test of the databases' feeds, on real processes.

**Showed as** `SKU17` stale 8 s after `sku17` had changed, under `utf8mb4_thai_520_w2`.

**Cause.** Collations were refused by the endings `_ci` and `_ai_cs`.

**Fix.** They are allowed by the endings `_bin` and `_general_cs`. Unicode's `_as_cs` collations ignore invisible characters, and take two forms of an accent for one.

**Cost.** A key with another `_cs` collation now needs `exact`.

**Test.** Two rows of `BinlogCheckTest.aTableWhoseChangesTheLogWouldHideIsRefused`.
