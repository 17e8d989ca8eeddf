package io.tailblame.sources.mysql;

import io.tailblame.data.Key;
import io.tailblame.sources.support.KeyText;
import io.tailblame.sources.support.Refusal;
import java.math.BigDecimal;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The type of a key's column, which says how a key is sent.
 *
 * <p>A server may compare a quoted number as a double. And one value in a list that the column
 * cannot hold can make the server miss the other values' rows, or read the whole table.
 *
 * @param precision the most digits, characters or bytes
 */
record KeyColumn(String type, boolean signed, int precision, int scale) {
  /** A key's text may not find its row in these, which would pass for "not found". */
  private static final Pattern UNFIT_TYPES = Pattern.compile("BIT|FLOAT|DOUBLE|JSON");

  private static final Pattern LEADING_NUMBER = Pattern.compile("[-+]?\\d+(\\.\\d+)?");

  private static final Pattern TIME =
      Pattern.compile(
          "-?(([0-7]?\\d?\\d|8[0-2]\\d|83[0-7])(:[0-5]\\d){2}(\\.\\d{1,6})?|838(:[0-5]\\d){2}(\\.0{1,6})?)");

  private static final Map<String, Integer> INTEGER_BITS =
      Map.of("TINYINT", 8, "SMALLINT", 16, "MEDIUMINT", 24, "INTEGER", 32, "BIGINT", 64);

  static KeyColumn of(ResultSetMetaData types, int column) throws SQLException, Refusal {
    String type = types.getColumnTypeName(column).replace(" UNSIGNED", "");
    if (UNFIT_TYPES.matcher(type).matches()) {
      throw new Refusal(
          "the key's column is a " + type + "; use a whole number, text, bytes or a date");
    }
    return new KeyColumn(
        type, types.isSigned(column), types.getPrecision(column), types.getScale(column));
  }

  /** MariaDB reads the whole table if a list has numbers on both sides of 2^63, and no casts. */
  String placeholder() {
    return type.equals("BIGINT") && !signed ? "CAST(? AS UNSIGNED)" : "?";
  }

  /** Returns what to send for a key, or null if no row can have it. */
  @Nullable Object parameter(Key key) {
    if (type.endsWith("BINARY") && key.length() > precision) {
      return null;
    }
    boolean numeric = type.equals("DECIMAL") || INTEGER_BITS.containsKey(type);
    try {
      String text = KeyText.of(key);
      if (numeric) {
        return number(text);
      }
      if (type.equals("TIME") && !TIME.matcher(text).matches()) {
        return null;
      }
      return type.endsWith("CHAR") && text.codePoints().count() > precision ? null : text;
    } catch (Refusal notText) {
      return numeric || type.equals("TIME") ? null : key.toBytes();
    }
  }

  /** Reads {@code 07} as 7, as the server would, so that the lookup is told of its spelling. */
  private @Nullable BigDecimal number(String text) {
    Matcher digits = LEADING_NUMBER.matcher(text.strip());
    if (!digits.lookingAt()) {
      return null;
    }
    BigDecimal number = new BigDecimal(digits.group()).stripTrailingZeros();
    Integer bits = INTEGER_BITS.get(type);
    int places = bits == null ? scale : 0;
    if (number.scale() > places || (number.signum() < 0 && !signed)) {
      return null;
    }
    BigDecimal stored = number.setScale(places);
    // The driver counts one digit too few in a DECIMAL that has no sign.
    boolean fits =
        bits == null
            ? stored.precision() <= precision + (signed ? 0 : 1)
            : stored.unscaledValue().bitLength() <= bits - (signed ? 1 : 0);
    return fits ? stored : null;
  }
}
