package io.tailblame.sources.testkit;

import java.util.stream.Stream;

/** Migrations that write no row of the table {@code goods}, for the feeds that follow it. */
public final class PostgresMigrations {
  /** A session that closes adds its statistics a moment after its client has gone on. */
  public static final String COUNT_NOW = "SELECT pg_stat_force_next_flush();";

  /** Makes the table and what is around it, in an empty schema. */
  public static final String SCHEMA =
      """
      DROP ROLE IF EXISTS staff, clerk, visitor; CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff;
      CREATE TYPE unit AS ENUM ('cm'); CREATE TYPE size AS (width int, depth int, unit unit);
      CREATE TYPE grade AS ENUM ('fine'); CREATE FUNCTION taxed(int) RETURNS int RETURN $1;
      CREATE FUNCTION rounded(int) RETURNS int RETURN $1;
      CREATE TABLE goods (id int PRIMARY KEY, size size) PARTITION BY LIST (id);
      CREATE TABLE first_goods PARTITION OF goods FOR VALUES IN (1);
      ALTER TABLE goods ENABLE ROW LEVEL SECURITY; CREATE POLICY seen ON goods TO staff USING (true);
      CREATE VIEW offered AS SELECT id, taxed(id), 'fine'::grade FROM goods;
      CREATE VIEW next_offered AS SELECT id FROM goods; CREATE MATERIALIZED VIEW report AS TABLE goods;
      CREATE TABLE staged (); CREATE VIEW summary AS SELECT goods.id FROM goods, report, staged;
      """
          + COUNT_NOW;

  private PostgresMigrations() {}

  /** The last does what the first phase of {@code DETACH PARTITION CONCURRENTLY} does. */
  public static Stream<String> thatChangeValues() {
    return Stream.of(
        "ALTER VIEW offered RENAME TO former; ALTER VIEW next_offered RENAME TO offered",
        "ALTER VIEW offered RENAME taxed TO gross",
        "GRANT SELECT ON offered TO PUBLIC",
        "ALTER TYPE grade RENAME VALUE 'fine' TO 'good'",
        "ALTER TYPE unit RENAME VALUE 'cm' TO 'mm'",
        "ALTER TYPE size DROP ATTRIBUTE depth",
        "ALTER TYPE size RENAME ATTRIBUTE depth TO height",
        "CREATE OR REPLACE FUNCTION taxed(int) RETURNS int RETURN 2 * $1",
        "CREATE OR REPLACE FUNCTION rounded(int) RETURNS int RETURN $1 / 10 * 10",
        "REVOKE staff FROM clerk",
        "ALTER ROLE clerk BYPASSRLS",
        "ALTER ROLE clerk SET search_path = green",
        "UPDATE pg_inherits SET inhdetachpending = true WHERE inhrelid = 'first_goods'::regclass");
  }

  /** Returns those that must cost no entries. */
  public static Stream<String> thatChangeNothing() {
    return Stream.of(
        "TRUNCATE staged",
        "REFRESH MATERIALIZED VIEW report",
        "CREATE TABLE unrelated (size size)",
        "CREATE ROLE visitor",
        "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "BEGIN; CREATE FUNCTION pg_temp.scratch() RETURNS int RETURN 1; COMMIT",
        "ALTER ROLE clerk SET statement_timeout = '1s'",
        "VACUUM (FREEZE, ANALYZE) goods");
  }
}
