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
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of one result into values. MySQL's and MariaDB's own JSON functions differ in
 * order and spacing, and MariaDB's give invalid JSON for bits and bytes. For one thread.
 */
final class RowValues {
  private static final JsonFactory JSON = new JsonFactory();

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

  /** Takes how many other columns come before the table's. */
  RowValues(TableColumns table, ResultSet result, int otherColumns) throws SQLException {
    this.table = table;
    this.result = result;
    firstColumn = otherColumns + 1;
    ResultSetMetaData types = result.getMetaData();
    for (int column = firstColumn; column <= types.getColumnCount(); column++) {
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
      case DATE_AND_TIME -> ifPresent(result.getTimestamp(column, utc()), RowValues::isoText);
      case JSON, TEXT -> result.getString(column);
    };
  }

  /**
   * The driver would use this machine's zone, which may lack the hour, and Julian dates before
   * 1582.
   */
  private static Calendar utc() {
    return GregorianCalendar.from(Instant.EPOCH.atZone(ZoneOffset.UTC));
  }

  private static String isoText(Timestamp time) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.toInstant().atZone(ZoneOffset.UTC));
  }

  private static <T> @Nullable String ifPresent(@Nullable T value, Function<T, String> toText) {
    return value == null ? null : toText.apply(value);
  }
}
