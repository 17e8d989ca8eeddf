package io.tailblame.sources.postgres;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.LinkedHashMap;
import java.util.Map;

/** A schema with one of most things that a query can use, all published. */
final class Store {
  private Store() {}

  static void reset(ScratchPostgres db) {
    db.sql(
        """
        DROP PUBLICATION IF EXISTS tailblame, other;
        DROP SCHEMA IF EXISTS public, live, staging, old, postgres CASCADE; CREATE SCHEMA public;
        DROP ROLE IF EXISTS reader, gold, outer_gold; ALTER ROLE postgres RESET ALL;
        CREATE ROLE reader LOGIN REPLICATION; CREATE ROLE gold; CREATE ROLE outer_gold;
        CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (a int, m mood);
        CREATE DOMAIN blob AS bytea; CREATE DOMAIN photo AS blob; CREATE DOMAIN code AS int;
        CREATE TABLE p (id int PRIMARY KEY, v text, cat int, parent int, m mood, two pair,
          at timestamptz, pic photo, lob oid, doc jsonb);
        INSERT INTO p SELECT i, 'old', 1, 1, 'sad', (1, 'sad')::pair, '2020-01-01 23:00Z', 'png'
          FROM generate_series(1, 3) i;
        CREATE TABLE prices (pid bigint, day int, cents int, PRIMARY KEY (pid, day));
        INSERT INTO prices VALUES (1, 1, 10), (1, 2, 11), (2, 3, 20);
        CREATE TABLE cats (id int PRIMARY KEY, name text); INSERT INTO cats VALUES (1, 'toys');
        CREATE TABLE tags (ref varchar(9), tag text, PRIMARY KEY (ref, tag));
        CREATE TABLE coded (id code PRIMARY KEY, v text); INSERT INTO coded VALUES (1, 'old');
        CREATE TABLE offers (id int PRIMARY KEY, ends timestamptz) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF offers FOR VALUES FROM (1) TO (100);
        INSERT INTO offers VALUES (1, '2999-01-01');
        CREATE VIEW totals AS SELECT pid, sum(cents) AS cents FROM prices GROUP BY pid;
        CREATE FUNCTION price_of(int) RETURNS SETOF int STABLE LANGUAGE sql
          AS 'SELECT cents FROM prices WHERE pid = $1 AND day = 1';
        CREATE FUNCTION lying(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN (SELECT name FROM cats); END';
        CREATE FUNCTION alias(oid) RETURNS bytea IMMUTABLE LANGUAGE internal AS 'be_lo_get';
        CREATE EXTENSION citext; CREATE TYPE span AS RANGE (subtype = float8);
        CREATE EXTENSION hstore; CREATE EXTENSION seg;
        CREATE FUNCTION least_allowed() RETURNS int RETURN 1;
        CREATE DOMAIN positive AS int CHECK (VALUE >= least_allowed());
        CREATE DOMAIN known AS int CHECK (lying(VALUE) IS NOT NULL);
        CREATE DOMAIN upcoming AS timestamptz CHECK (VALUE > now());
        CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
        CREATE FUNCTION reading() RETURNS text IMMUTABLE RETURN (SELECT name FROM cats);
        CREATE FUNCTION shout(t text) RETURNS text IMMUTABLE RETURN upper(t);
        CREATE FUNCTION quoted(t text) RETURNS text RETURN '<' || shout(t) || '>';
        CREATE FUNCTION since(t timestamptz, u timestamptz DEFAULT now()) RETURNS interval
          IMMUTABLE RETURN u - t;
        CREATE FUNCTION add_price(int, int) RETURNS int RETURN $1 + length(reading());
        CREATE AGGREGATE priced(int) (sfunc = add_price, stype = int, initcond = 0);
        CREATE OPERATOR ### (function = add_price, leftarg = int, rightarg = int);
        GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader;
        CREATE PUBLICATION tailblame FOR TABLE p, prices, cats, tags, coded, offers
        """);
  }

  /** Reads a list such as {@code p:id cats:*}. */
  static Map<String, String> watch(String list) {
    Map<String, String> columns = new LinkedHashMap<>();
    for (String pair : list.split(" ", -1)) {
      columns.put(pair.substring(0, pair.indexOf(':')), pair.substring(pair.indexOf(':') + 1));
    }
    return columns;
  }

  static PostgresBackend backend(ScratchPostgres db, String query, String watched) {
    PostgresBackend backend = PostgresBackend.at(db.url()).user(ScratchPostgres.USER).query(query);
    watch(watched).forEach(backend::watch);
    return backend;
  }
}
