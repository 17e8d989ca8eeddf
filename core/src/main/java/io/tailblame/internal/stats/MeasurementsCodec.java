package io.tailblame.internal.stats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.internal.store.Usage;
import io.tailblame.policy.PageKinds;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The bytes of {@link Measurements}: a format version, then every field in order as an unsigned
 * LEB128 number. A row of counts is its first index, its length and its values.
 *
 * <p>A reader skips counters and conditions that it does not know, so adding one needs no new
 * version.
 *
 * <p>The kinds of page have bytes of their own, which a reader may do without. Each of a kind's
 * counts by backend is a row, in the order of the backends' names.
 */
final class MeasurementsCodec {
  static final int VERSION = 2;
  static final int MAX_NUMBER_BYTES = 9;

  private static final int MAX_KINDS = 255;
  private static final List<Condition> CONDITIONS = List.of(Condition.values());
  private static final int COUNTERS = Counter.values().length;
  private static final List<Series> SERIES = List.of(Series.values());

  private ByteBuffer buffer;

  private MeasurementsCodec(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  static byte[] encode(Measurements all) {
    var out = new MeasurementsCodec(ByteBuffer.allocate(512 * (1 + all.backends().size())));
    out.put(VERSION).put(all.nanos()).put(all.capacityBytes()).put(all.pages());
    out.put(all.failedPages()).put(all.blockedByPeers()).put(all.blockedOutside());
    out.put(all.backends().size());
    all.backends().forEach(out::put);
    return out.written();
  }

  static byte[] encodeKinds(Measurements all) {
    if (all.kinds().isEmpty() && all.otherPages().equals(Counts.NONE)) {
      return new byte[0];
    }
    var out = new MeasurementsCodec(ByteBuffer.allocate(512));
    out.put(all.otherPages()).put(all.kinds().size());
    new TreeMap<>(all.kinds())
        .forEach((name, kind) -> out.put(name, kind, all.backends().keySet()));
    return out.written();
  }

  static Measurements decodeKinds(Measurements rest, byte[] bytes) {
    return bytes.length == 0 ? rest : read(bytes, in -> in.addKindsTo(rest));
  }

  private byte[] written() {
    byte[] bytes = new byte[buffer.flip().remaining()];
    buffer.get(bytes);
    return bytes;
  }

  static Measurements decode(byte[] bytes) {
    return read(bytes, MeasurementsCodec::measurements);
  }

  private static Measurements read(byte[] bytes, Function<MeasurementsCodec, Measurements> reader) {
    try {
      return reader.apply(new MeasurementsCodec(ByteBuffer.wrap(bytes)));
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("the measurements are cut short", e);
    }
  }

  private void put(String name, BackendMeasurements backend) {
    put(name).put(backend.opening());
    put(backend.counters().first(MAX_KINDS));
    backend.series().forEach(this::put);
    Usage usage = backend.usage();
    put(usage.targetBytes()).put(usage.heldBytes()).put(usage.copyBytes());
    put(usage.liveBytes()).put(usage.entries()).put(usage.evictions());
    put(backend.feedAgeNanos() < 0 ? 0 : Math.min(backend.feedAgeNanos(), Long.MAX_VALUE - 1) + 1);
    put(backend.conditions().size());
    backend.conditions().forEach((condition, reason) -> put(condition.index()).put(reason));
  }

  private void put(String name, KindMeasurements kind, Set<String> backends) {
    put(name).put(kind.pages()).put(kind.thinPages());
    for (Map<String, Long> row : List.of(kind.lookups(), kind.slowBy(), kind.failedBy())) {
      put(Counts.of(backends.stream().mapToLong(each -> row.getOrDefault(each, 0L)).toArray()));
    }
  }

  private MeasurementsCodec put(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    put(bytes.length).reserve(bytes.length).put(bytes);
    return this;
  }

  private MeasurementsCodec put(Counts counts) {
    put(counts.from()).put(counts.to() - counts.from());
    ByteBuffer packed = counts.packed();
    reserve(packed.remaining()).put(packed);
    return this;
  }

  private MeasurementsCodec put(long number) {
    put(reserve(MAX_NUMBER_BYTES), number);
    return this;
  }

  static void put(ByteBuffer out, long number) {
    long rest = Math.max(0, number);
    for (; rest > 0x7f; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private ByteBuffer reserve(int bytes) {
    if (buffer.remaining() < bytes) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + bytes).put(buffer.flip());
    }
    return buffer;
  }

  private Measurements measurements() {
    long version = number();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "the measurements are in format " + version + ", and this build reads " + VERSION);
    }
    var all =
        new Measurements(
            number(),
            number(),
            counts(LatencyScale.BUCKETS),
            number(),
            counts(LatencyScale.BUCKETS),
            counts(LatencyScale.BUCKETS),
            backends());
    if (buffer.hasRemaining()) {
      throw new IllegalArgumentException(buffer.remaining() + " bytes follow the measurements");
    }
    return all;
  }

  private Measurements addKindsTo(Measurements rest) {
    Counts otherPages = counts(LatencyScale.BUCKETS);
    List<String> backends = List.copyOf(rest.backends().keySet());
    Map<String, KindMeasurements> kinds = new HashMap<>();
    for (int left = atMost(PageKinds.MAX_KINDS); left > 0; left--) {
      kinds.put(
          text(Measurements.MAX_NAME_BYTES),
          new KindMeasurements(
              counts(LatencyScale.BUCKETS),
              number(),
              byBackend(backends),
              byBackend(backends),
              byBackend(backends)));
    }
    return rest.withKinds(otherPages, kinds);
  }

  private Map<String, Long> byBackend(List<String> backends) {
    Counts row = counts(backends.size());
    long[] values = row.values();
    Map<String, Long> named = new HashMap<>();
    for (int i = 0; i < values.length; i++) {
      if (values[i] > 0) {
        named.put(backends.get(row.from() + i), values[i]);
      }
    }
    return named;
  }

  private Map<String, BackendMeasurements> backends() {
    Map<String, BackendMeasurements> backends = new HashMap<>();
    for (int left = atMost(Measurements.MAX_BACKENDS); left > 0; left--) {
      if (backends.put(text(Measurements.MAX_NAME_BYTES), backend()) != null) {
        throw new IllegalArgumentException("the measurements name a backend twice");
      }
    }
    return backends;
  }

  private BackendMeasurements backend() {
    long opening = number();
    Counts counters = counts(MAX_KINDS).first(COUNTERS);
    List<Counts> series = new ArrayList<>(SERIES.size());
    for (Series which : SERIES) {
      series.add(counts(which.length()));
    }
    var usage = new Usage(number(), number(), number(), number(), number(), number());
    return new BackendMeasurements(opening, counters, series, usage, number() - 1, conditions());
  }

  private Map<Condition, String> conditions() {
    int count = atMost(MAX_KINDS);
    Map<Condition, String> conditions = count == 0 ? Map.of() : new HashMap<>();
    for (int left = count; left > 0; left--) {
      int index = atMost(MAX_KINDS);
      String reason = text(3 * Condition.MAX_REASON_CHARS);
      if (index < CONDITIONS.size()) {
        conditions.put(CONDITIONS.get(index), reason);
      }
    }
    return conditions;
  }

  private String text(int maxBytes) {
    byte[] bytes = new byte[atMost(maxBytes)];
    buffer.get(bytes);
    return new String(bytes, UTF_8);
  }

  private Counts counts(int length) {
    int from = atMost(length);
    int to = from + atMost(length - from);
    int start = buffer.position();
    int left = to - from;
    // A number ends at a byte whose top bit is clear, so eight bytes can be passed at a time.
    while (left > Long.BYTES) {
      left -= Long.bitCount(~buffer.getLong() & 0x8080808080808080L);
    }
    while (left > 0) {
      left -= buffer.get() >= 0 ? 1 : 0;
    }
    return from == to
        ? Counts.NONE
        : new Counts(from, to, buffer.array(), start, buffer.position());
  }

  private int atMost(int limit) {
    long number = number();
    if (number > limit) {
      throw new IllegalArgumentException(
          "the measurements hold a length of " + number + " where the limit is " + limit);
    }
    return (int) number;
  }

  private long number() {
    long number = 0;
    for (int shift = 0; shift < 7 * MAX_NUMBER_BYTES; shift += 7) {
      byte next = buffer.get();
      number |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return number;
      }
    }
    throw new IllegalArgumentException("the measurements hold a number over 63 bits");
  }
}
