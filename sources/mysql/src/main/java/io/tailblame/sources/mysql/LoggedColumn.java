package io.tailblame.sources.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.sql.Jdbc;
import java.io.Serializable;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A column of a watched table, which spells a logged value as a query would.
 *
 * @param index its place in a logged row
 * @param declared its whole type, such as {@code int(5) unsigned zerofill}
 */
record LoggedColumn(
    String name,
    int index,
    String type,
    String declared,
    String charset,
    String collation,
    String expression,
    boolean virtual,
    boolean primary) {
  private static final Map<String, Integer> INTEGER_BITS =
      Map.of("tinyint", 8, "smallint", 16, "mediumint", 24, "int", 32, "bigint", 64);

  private static final Pattern SIZE = Pattern.compile("\\((\\d+)(?:,(\\d+))?\\)");
  private static final Pattern LABEL = Pattern.compile("'((?:[^']|'')*+)'");

  /** Turns a logged value into a key's bytes, or throws if the value is not of this column. */
  @FunctionalInterface
  interface Speller {
    byte[] spell(Serializable value) throws SQLException;
  }

  static LoggedColumn of(List<String> row) {
    return new LoggedColumn(
        row.get(0),
        Integer.parseInt(row.get(1)) - 1,
        row.get(2),
        row.get(3),
        row.get(4),
        row.get(5),
        row.get(6),
        row.get(7).contains("VIRTUAL"),
        row.get(8).equals("PRI"));
  }

  /** Returns whether the log leaves out the length of its values, so that no row can be read. */
  boolean hasUnknownLength() {
    return declared.matches(".*\\([1-6]\\).*mariadb-5\\.3.*");
  }

  /** Returns whether the log can be relied on to hold its value as a query gives it. */
  boolean canBeKey() {
    return !virtual && !declared.matches("year\\(2\\)|.*COMPRESSED\\*/");
  }

  /** Returns what decides how a value prints, among the types that a foreign key can join. */
  String spelling() {
    return spelling(type, declared);
  }

  static String spelling(String type, String declared) {
    return type.matches("enum|binary") || declared.contains("zerofill") ? declared : "";
  }

  /** The connection converts text that is neither ASCII nor UTF-8. */
  Speller speller(Connection connection) throws SQLException {
    Integer bits = INTEGER_BITS.get(type);
    if (bits != null) {
      int width = zeroFilledWidth();
      long mask = -1L >>> (Long.SIZE - bits);
      return declared.contains("unsigned")
          ? value -> padded(Long.toUnsignedString(((Number) value).longValue() & mask), width)
          : value -> Long.toString(((Number) value).longValue()).getBytes(UTF_8);
    }
    return switch (type) {
      case "decimal" -> {
        int width = zeroFilledWidth();
        yield value -> padded(((BigDecimal) value).toPlainString(), width);
      }
      case "binary" -> {
        int length = size(1);
        yield value -> Arrays.copyOf((byte[]) value, length); // The log drops trailing zeros.
      }
      case "varbinary", "tinyblob", "blob", "mediumblob", "longblob" -> value -> (byte[]) value;
      case "uuid" -> value -> uuid(Arrays.copyOf((byte[]) value, 16));
      case "date" -> value -> date((Integer) value);
      case "year" -> value -> padded((Integer) value == 0 ? "" : "" + (1900 + (Integer) value), 4);
      case "enum" -> labels();
      default -> text(connection);
    };
  }

  private int size(int part) {
    Matcher size = SIZE.matcher(declared);
    return size.find() && size.group(part) != null ? Integer.parseInt(size.group(part)) : 0;
  }

  private int zeroFilledWidth() {
    return declared.contains("zerofill") ? size(1) + Integer.signum(size(2)) : 0;
  }

  private static byte[] padded(String digits, int width) {
    return ("0".repeat(Math.max(0, width - digits.length())) + digits).getBytes(UTF_8);
  }

  private static byte[] uuid(byte[] bytes) {
    ByteBuffer halves = ByteBuffer.wrap(bytes);
    return new UUID(halves.getLong(), halves.getLong()).toString().getBytes(UTF_8);
  }

  private static byte[] date(int packed) {
    return String.format(
            Locale.ROOT, "%04d-%02d-%02d", packed >> 9, (packed >> 5) & 15, packed & 31)
        .getBytes(UTF_8);
  }

  /** The catalog escapes some characters of a label, and shows others as a question mark. */
  private Speller labels() {
    List<String> labels = new ArrayList<>(List.of(""));
    LABEL
        .matcher(declared)
        .results()
        .forEach(label -> labels.add(label.group(1).replace("''", "'")));
    return value -> {
      String label = labels.get((Integer) value);
      if (label.contains("?") || label.contains("\\") || charset.equals("binary")) {
        throw new IllegalArgumentException("the catalog may not show this label as it is");
      }
      return label.getBytes(UTF_8);
    };
  }

  private Speller text(Connection connection) throws SQLException {
    if (charset.matches("utf8(mb[34])?")) {
      return value -> (byte[]) value;
    }
    byte[] ascii = new byte[128];
    for (int i = 0; i < ascii.length; i++) {
      ascii[i] = (byte) i;
    }
    boolean extendsAscii = Arrays.equals(converted(connection, ascii), ascii);
    return value -> {
      byte[] bytes = (byte[]) value;
      boolean plain = extendsAscii && IntStream.range(0, bytes.length).allMatch(i -> bytes[i] >= 0);
      return plain ? bytes : converted(connection, bytes);
    };
  }

  private byte[] converted(Connection connection, byte[] text) throws SQLException {
    String sql = "SELECT HEX(CONVERT(CONVERT(x'%s' USING %s) USING utf8mb4))";
    HexFormat hex = HexFormat.of();
    return hex.parseHex(Jdbc.ask(connection, sql.formatted(hex.formatHex(text), charset)));
  }
}
