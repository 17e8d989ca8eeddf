package io.tailblame.lab.backend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.tailblame.lab.scenario.BackendSpec;
import java.util.Arrays;

/**
 * Makes a value one JSON object of an exact size:
 *
 * <pre>{"id":"reviews:17:v3:","items":[{"sku":4821193,...},{"sku":90211,"etag":"qzx"}]}</pre>
 *
 * <p>The items are a slice of one fixed {@link Catalogue}, from the start of a record to the end of
 * the last member that fits. Random letters make up the size. The catalogue is some hundred times
 * as long as a compressor's dictionary, so a dictionary can learn its words but not its records.
 */
final class ProductJson implements Filling {
  private static final int START_BITS = 14;
  private static final byte[] ITEMS = "\",\"items\":[{".getBytes(US_ASCII);
  private static final byte[] ETAG = "\"etag\":\"".getBytes(US_ASCII);
  private static final byte[] END = "\"}]}".getBytes(US_ASCII);
  private static final int FIXED_BYTES = ITEMS.length + ETAG.length + END.length;

  static final ProductJson INSTANCE = new ProductJson();

  /** Where the first member of each record is, of those that a value may start with. */
  private final int[] starts = new int[1 << START_BITS];

  private final byte[] records;

  private ProductJson() {
    Catalogue catalogue = new Catalogue();
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < starts.length; i++) {
      starts[i] = text.length() + 1;
      text.append(catalogue.nextRecord()).append(',');
    }
    for (int end = text.length() + BackendSpec.MAX_VALUE_BYTES; text.length() < end; ) {
      text.append(catalogue.nextRecord()).append(',');
    }
    records = text.toString().getBytes(US_ASCII);
  }

  @Override
  public String opening() {
    return "{\"id\":\"";
  }

  @Override
  public void write(long hash, int length, ByteBuf out) {
    int start = start(hash);
    int room = Math.max(0, length - FIXED_BYTES);
    int members = wholeMembers(start, room);
    out.writeBytes(ITEMS).writeBytes(records, start, members).writeBytes(ETAG);
    RandomText.LETTERS.write(hash, room - members, out);
    out.writeBytes(END);
  }

  @Override
  public boolean matches(long hash, int length, byte[] bytes, int from, int to) {
    int start = start(hash);
    int room = Math.max(0, length - FIXED_BYTES);
    int members = wholeMembers(start, room);
    int etag = from + ITEMS.length + members;
    return to - from == room + FIXED_BYTES
        && has(bytes, from, ITEMS)
        && Arrays.equals(bytes, from + ITEMS.length, etag, records, start, start + members)
        && has(bytes, etag, ETAG)
        && RandomText.LETTERS.matches(
            hash, room - members, bytes, etag + ETAG.length, to - END.length)
        && has(bytes, to - END.length, END);
  }

  private static boolean has(byte[] bytes, int at, byte[] part) {
    return Arrays.equals(bytes, at, at + part.length, part, 0, part.length);
  }

  private int start(long hash) {
    return starts[(int) (hash >>> (Long.SIZE - START_BITS))];
  }

  /** Returns the length of the longest slice that fits, and that a member's name could follow. */
  private int wholeMembers(int start, int room) {
    int end = start + room;
    while (records[end] != '"' || (records[end - 1] != ',' && records[end - 1] != '{')) {
      end--;
    }
    return end - start;
  }
}
