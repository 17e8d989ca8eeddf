package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tailblame.data.Key;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Each common form of dump restores with our tables as it does without them. An administrator makes
 * our tables, and the owner of the others dumps and restores.
 */
class RestoreTest extends EachVersion {
  private static final String LOAD = "psql -q -v ON_ERROR_STOP=1 -f dump postgres";
  private static final String EMPTY = "TRUNCATE products, prices";
  private static final String CHANGE = "DELETE FROM prices";
  private static final String DROP_ALL =
      """
      DROP TABLE IF EXISTS products, prices, former;
      DO $$ DECLARE own name; BEGIN
        FOR own IN SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'tailblame') LOOP
          EXECUTE format('DROP SCHEMA %I CASCADE', own);
        END LOOP;
      END $$;
      """;

  enum Form {
    WHOLE("app", "", DROP_ALL, LOAD),
    CLEAN("app", "--clean ", CHANGE, LOAD),
    CLEAN_ARCHIVE("app", "-Fc ", CHANGE, "pg_restore --clean --if-exists -1 -d postgres dump"),
    ONE_TABLE("app", "--clean -t prices ", CHANGE, LOAD),
    ROWS("app", "--data-only -Fc ", EMPTY, "pg_restore -1 -d postgres dump"),
    ROWS_AS_INSERTS("app", "--data-only --inserts ", EMPTY, LOAD),
    ROWS_WITH_NO_TRIGGERS("postgres", "--data-only --disable-triggers ", EMPTY, LOAD);

    final String user;
    final String options;
    final String mishap;
    final String restore;

    Form(String user, String options, String mishap, String restore) {
      this.user = user;
      this.options = options;
      this.mishap = mishap;
      this.restore = restore;
    }
  }

  @BeforeEach
  void makeTheShop() {
    db.sql(
        DROP_ALL
            + """
            DO $$ BEGIN CREATE ROLE app LOGIN; CREATE ROLE follower LOGIN; EXCEPTION WHEN duplicate_object THEN END $$;
            ALTER DATABASE postgres OWNER TO app; SET ROLE app;
            CREATE TABLE products (id int PRIMARY KEY, v text); CREATE TABLE prices (product_id int, cents int);
            INSERT INTO products VALUES (1, 'kettle'); INSERT INTO prices VALUES (1, 2499)
            """);
  }

  static Stream<Arguments> namesAndForms() {
    return Stream.of("changes", "tailblame_shop.changes")
        .flatMap(name -> Stream.of(Form.values()).map(form -> Arguments.of(name, form)));
  }

  @ParameterizedTest
  @EnumSource
  void aDumpRestoresWithNoTableOfOurs(Form form) {
    dump(form);

    assertThatItRestores(form);
  }

  @ParameterizedTest
  @MethodSource("namesAndForms")
  void aDumpRestoresWithAChangeTableWhoseFeedThenGoesOn(String name, Form form) throws Exception {
    PostgresChangeTable changes = setUp(name);
    dump(form);

    assertThatItRestores(form);
    db.sql(form == Form.ROWS_WITH_NO_TRIGGERS ? changes.sql() : "");
    try (SteppedReader reader = new SteppedReader(changes)) {
      db.sql("DELETE FROM prices");
      assertThat(reader.round().keys()).containsExactly(Key.of("1"));
    }
  }

  @ParameterizedTest
  @MethodSource("namesAndForms")
  void aDumpRestoresAfterOneKeyHasChangedAndAnotherHasLeftWatch(String name, Form form)
      throws Exception {
    setUp(name);
    dump(form);
    db.sql(changeTable(name).watch("products", "{$id}*").sql());

    assertThatItRestores(form);
  }

  @ParameterizedTest
  @EnumSource
  void aDumpRestoresWithAHeartbeat(Form form) {
    setUpHeartbeat();
    dump(form);

    assertThatItRestores(form);
  }

  @Test
  void aHeartbeatGoesOnWhileTriggersAreDisabledAndSoDoASubscribersUpdates() throws Exception {
    db.sql("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC");
    setUpHeartbeat();
    db.sql("ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO PUBLIC");
    db.sql("ALTER TABLE tailblame._heartbeat DISABLE TRIGGER ALL");

    HeartbeatRow row = HeartbeatRow.open(new Database(db.url(), "follower", null));
    try (var unused = row.connection()) {
      row.write(1, 2);
    }
    db.sql(
        "SET session_replication_role = replica; UPDATE tailblame._heartbeat SET nanos = nanos + 1");

    assertThat(db.sql("SELECT nanos FROM tailblame._heartbeat")).isEqualTo("3");
  }

  @Test
  @ExpectedToFail(
      value = "the dump drops the schema tailblame, but not a table that is newer than the dump",
      withExceptions = AssertionError.class)
  void aDumpRestoresAfterTheSharedSchemaHasGainedATable() throws Exception {
    setUp("changes");
    dump(Form.CLEAN);
    setUpHeartbeat();

    assertThatItRestores(Form.CLEAN);
  }

  @Test
  @ExpectedToFail(
      value = "the trigger stays on a table that the dump does not know, and holds its function",
      withExceptions = AssertionError.class)
  void aDumpRestoresAfterAWatchedTableWasRenamed() throws Exception {
    setUp("tailblame_shop.changes");
    dump(Form.CLEAN_ARCHIVE);
    db.sql("ALTER TABLE prices RENAME TO former; SET ROLE app; CREATE TABLE prices ()");

    assertThatItRestores(Form.CLEAN_ARCHIVE);
  }

  private PostgresChangeTable changeTable(String name) {
    return PostgresChangeTable.at(db.url(), name).user("follower");
  }

  /** A reader has run, so the head has its row. */
  private PostgresChangeTable setUp(String name) throws Exception {
    PostgresChangeTable changes =
        changeTable(name).watch("products", "id").watch("prices", "product_id");
    db.sql(changes.sql() + "UPDATE products SET v = v");
    new SteppedReader(changes).close();
    return changes;
  }

  private void setUpHeartbeat() {
    db.sql(
        HeartbeatRow.script(Set.of("follower")) + "INSERT INTO tailblame._heartbeat VALUES (1, 1)");
  }

  private void dump(Form form) {
    db.client(form.user, "pg_dump " + form.options + "-f dump postgres");
  }

  private void assertThatItRestores(Form form) {
    db.sql(form.mishap);

    assertThatCode(() -> db.client(form.user, form.restore)).doesNotThrowAnyException();
    assertThat(db.sql("SELECT concat(v, ' ', cents) FROM products, prices"))
        .isEqualTo("kettle 2499");
  }
}
