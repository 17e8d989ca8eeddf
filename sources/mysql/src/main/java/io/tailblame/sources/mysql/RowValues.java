package io.tailblame.sources.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tailblame.data.Value;
import io.tailblame.sources.support.sql.TableColumns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of one result into values. MySQL's and MariaDB's own JSON functions differ in
 * order and spacing, and MariaDB's give invalid JSON for bits and bytes. For one thread.
 */
final class RowValues {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern TRAILING_ZEROS = Pattern.compile("\\.?0+$");

  private enum Form {
    NUMBER,
    BITS,
    BYTES,
    DATE_AND_TIME,
    JSON,
    TEXT
  }

  private final TableColumns table;
  private final ResultSet result;
  private final int firstColumn;
  private final List<Form> forms = new ArrayList<>();

  /**
   * Takes how many other columns come before the table's. The text of each of its {@link #times}
   * comes after them.
   */
  RowValues(TableColumns table, ResultSet result, int otherColumns) throws SQLException {
    this.table = table;
    this.result = result;
    firstColumn = otherColumns + 1;
    ResultSetMetaData types = result.getMetaData();
    for (int column = firstColumn; column < firstColumn + table.columns().size(); column++) {
      forms.add(formOf(types, column));
    }
  }

  private static Form formOf(ResultSetMetaData types, int column) throws SQLException {
    return switch (types.getColumnTypeName(column)) {
      case "JSON" -> Form.JSON;
      case "BIT" -> Form.BITS;
      default ->
          switch (types.getColumnType(column)) {
            case Types.TINYINT,
                Types.SMALLINT,
                Types.INTEGER,
                Types.BIGINT,
                Types.DECIMAL,
                Types.REAL,
                Types.DOUBLE ->
                Form.NUMBER;
            case Types.BINARY, Types.VARBINARY, Types.LONGVARBINARY, Types.BLOB -> Form.BYTES;
            case Types.TIMESTAMP -> Form.DATE_AND_TIME;
            default -> Form.TEXT;
          };
    };
  }

  /** The driver would turn a time with a zero day or month into another time, or into null. */
  List<Integer> times() {
    return IntStream.range(0, forms.size())
        .filter(i -> forms.get(i) == Form.DATE_AND_TIME)
        .boxed()
        .toList();
  }

  /** Returns the value of the row that the result is at. */
  Value read() throws SQLException {
    byte[] bytes = table.json() ? object() : sole();
    return bytes == null ? Value.NOT_FOUND : Value.wrap(bytes);
  }

  private byte @Nullable [] sole() throws SQLException {
    int type = result.getMetaData().getColumnType(firstColumn);
    boolean plainText =
        forms.get(0) == Form.TEXT && (type == Types.VARCHAR || type == Types.LONGVARCHAR);
    if (plainText || forms.get(0) == Form.BYTES) {
      return result.getBytes(firstColumn); // Text arrives as UTF-8.
    }
    String text = text(firstColumn, forms.get(0));
    return text == null ? null : text.getBytes(UTF_8);
  }

  private byte[] object() throws SQLException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      for (int i = 0; i < forms.size(); i++) {
        json.writeFieldName(MysqlText.bare(table.columns().get(i)));
        Form form = forms.get(i);
        String text = text(firstColumn + i, form);
        if (text != null && (form == Form.NUMBER || form == Form.BITS || form == Form.JSON)) {
          json.writeRawValue(text);
        } else {
          json.writeString(text);
        }
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private @Nullable String text(int column, Form form) throws SQLException {
    return switch (form) {
      case NUMBER -> ifPresent(result.getBigDecimal(column), BigDecimal::toPlainString);
      case BITS -> ifPresent(result.getBytes(column), bits -> new BigInteger(1, bits).toString());
      case BYTES -> ifPresent(result.getBytes(column), Base64.getEncoder()::encodeToString);
      case DATE_AND_TIME -> ifPresent(result.getString(textOfTime(column)), RowValues::isoText);
      case JSON, TEXT -> result.getString(column);
    };
  }

  private int textOfTime(int column) {
    return firstColumn
        + forms.size()
        + Collections.frequency(forms.subList(0, column - firstColumn), Form.DATE_AND_TIME);
  }

  private static String isoText(String time) {
    return (time.contains(".") ? TRAILING_ZEROS.matcher(time).replaceFirst("") : time)
        .replace(' ', 'T');
  }

  private static <T> @Nullable String ifPresent(@Nullable T value, Function<T, String> toText) {
    return value == null ? null : toText.apply(value);
  }
}
