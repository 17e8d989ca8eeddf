package io.tailblame.sources.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes names and text as MySQL spells them, whatever its {@code sql_mode}. */
final class MysqlText {
  /** A name, plain or in backticks. It has nothing that could end a script's statement. */
  static final String NAME = "(?:[\\p{L}_][\\p{L}\\p{N}_]*|`[^`$;\\\\\\p{Cntrl}]+`)";

  private MysqlText() {}

  static String bare(String name) {
    return name.replace("`", "");
  }

  static String quoted(String name) {
    return "`" + bare(name) + "`";
  }

  static String literal(String text) {
    return text.matches("[\\w:{}*./-]+")
        ? "'" + text + "'"
        : "x'" + HexFormat.of().formatHex(text.getBytes(UTF_8)) + "'";
  }

  /** Returns a statement as a string, for a session in which backslashes are escapes. */
  static String asString(String statement) {
    return "'" + statement.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Returns an expression for a column as a key: its own bytes if it is binary, or else UTF-8. */
  static String bytesOf(String column) {
    return "IF(CHARSET(%1$s) = 'binary', CAST(%1$s AS BINARY), CAST(CONVERT(%1$s USING utf8mb4) AS BINARY))"
        .formatted(column);
  }

  static String account(@Nullable String user) {
    if (user == null) {
      throw new IllegalStateException("set the user, whom the SQL gives rights");
    }
    return "`" + user.replace("`", "``") + "`@'%'";
  }

  /** Returns the end of a script, which gives the user these rights. */
  static String grants(@Nullable String user, List<String> rights) {
    String account = account(user);
    return """
        -- MariaDB could otherwise make a missing account, with no password.
        SET sql_mode = CONCAT(@@sql_mode, IF(VERSION() LIKE '%MariaDB%', ',NO_AUTO_CREATE_USER', ''));
        -- If the account's host is not '%', change it here.
        """
        + rights.stream()
            .map(right -> "GRANT " + right + " TO " + account + ";\n")
            .collect(joining());
  }
}
