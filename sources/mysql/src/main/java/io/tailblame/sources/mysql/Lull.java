package io.tailblame.sources.mysql;

import java.util.List;

/**
 * SQL that changes a user's table at a moment when no transaction is using it.
 *
 * <p>While DDL waits for a table, the server aborts each transaction that has read the table and
 * goes on to write it. MariaDB can try a statement without waiting. MySQL cannot, so there the
 * table's locks are watched first. With no lull in a second, the statement waits as any DDL does.
 *
 * @param procedure the name of a procedure that lasts only for the set-up
 */
record Lull(String procedure) {
  /** Errors 1142 and 1143 mean that this user may not see the locks. */
  private static final String CREATE =
      """
      CREATE PROCEDURE %s(on_table VARBINARY(256), ddl LONGTEXT CHARACTER SET utf8mb4) SQL SECURITY INVOKER
      BEGIN
        DECLARE give_up DATETIME(6) DEFAULT UTC_TIMESTAMP(6) + INTERVAL 1 SECOND;
        DECLARE patience BIGINT DEFAULT @@lock_wait_timeout;
        DECLARE busy BOOL DEFAULT TRUE;
        DECLARE EXIT HANDLER FOR 1142, 1143 IF VERSION() LIKE '%%MariaDB%%' THEN RESIGNAL; END IF;
        WHILE busy AND UTC_TIMESTAMP(6) < give_up DO BEGIN
          DECLARE CONTINUE HANDLER FOR 1205 SET busy = TRUE;
          DO SLEEP(0.001);
          IF VERSION() LIKE '%%MariaDB%%' THEN
            SET busy = FALSE, lock_wait_timeout = 0, @tailblame_step = ddl;
            PREPARE tailblame_step FROM @tailblame_step;
            IF NOT busy THEN EXECUTE tailblame_step; END IF;
            SET lock_wait_timeout = patience;
          ELSE
            SET busy = EXISTS (SELECT 1 FROM performance_schema.metadata_locks
              WHERE OBJECT_SCHEMA = DATABASE() AND OBJECT_NAME = on_table
              GROUP BY OWNER_THREAD_ID HAVING MAX(LOCK_TYPE) = 'SHARED_READ');
          END IF;
        END; END WHILE;
        IF busy AND VERSION() LIKE '%%MariaDB%%' THEN
          PREPARE tailblame_step FROM @tailblame_step;
          EXECUTE tailblame_step;
        END IF;
      END""";

  String create() {
    return CREATE.formatted(procedure);
  }

  String drop() {
    return "DROP PROCEDURE IF EXISTS " + procedure;
  }

  /** Returns statements that run this one. MySQL runs the comment, and MariaDB skips it. */
  List<String> running(String ddl, String table) {
    if (ddl.contains("*/") || ddl.contains("/*")) {
      return List.of(ddl);
    }
    return List.of(
        "CALL %s('%s', %s)".formatted(procedure, table, MysqlText.asString(ddl)),
        "/*!80000 " + ddl + " */");
  }
}
