package io.tailblame.cluster.ask;

import static java.util.Comparator.comparingLong;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which of an operator's drops a cache has heard: the latest of each controller in each backend,
 * and with it all the earlier ones. One thread at a time.
 */
final class Receipts {
  /** Beyond this, those of the controller that started first are forgotten. */
  static final int MOST = 256;

  /**
   * Names one drop.
   *
   * @param issuer one run of a controller. A later run has a higher number.
   * @param number counts that run's drops
   */
  record Receipt(long issuer, String backend, long number) {}

  /** A key's own number does not count. */
  private final NavigableMap<Receipt, Receipt> latest =
      new TreeMap<>(comparingLong(Receipt::issuer).thenComparing(Receipt::backend));

  boolean has(Receipt receipt) {
    Receipt own = latest.get(receipt);
    return own != null && own.number >= receipt.number;
  }

  /** Returns whether it lacks a receipt that it would not forget at once. */
  boolean wants(Receipt receipt) {
    return !has(receipt) && (latest.size() < MOST || latest.floorKey(receipt) != null);
  }

  void add(Receipt receipt) {
    if (!has(receipt)) {
      latest.put(receipt, receipt);
    }
    if (latest.size() > MOST) {
      latest.pollFirstEntry();
    }
  }

  List<Receipt> all() {
    return List.copyOf(latest.values());
  }

  void write(ByteBuf out) {
    Wire.writeList(
        out,
        latest.values(),
        (to, it) -> Wire.writeText(to.writeLong(it.issuer).writeLong(it.number), it.backend));
  }

  /** Throws as the readers of {@link Wire} do. */
  static List<Receipt> read(ByteBuf in) {
    return Wire.readList(in, MOST, Receipts::readOne);
  }

  private static Receipt readOne(ByteBuf in) {
    long issuer = in.readLong();
    long number = in.readLong();
    return new Receipt(issuer, Wire.readText(in), number);
  }
}
