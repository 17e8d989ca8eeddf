package io.tailblame.cluster.feed;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A server, and the feeds that it says it could stand in for. Immutable.
 *
 * @param zone names the servers that may be lost together with it
 * @param offers in order. The high half of each is a feed's id, and the low half a hash of its
 *     origin.
 */
@SuppressWarnings("ArrayRecordComponent") // A fleet's servers share one array.
record Candidate(String name, String zone, long[] offers) {
  private static final int FEWEST_CHOSEN = 2;
  private static final int MOST_CHOSEN = 3;

  private record Ranked(Candidate server, long score) {}

  static int idOf(Topic topic) {
    return (int) Key.of(topic.backend() + " " + topic.dataset()).hash();
  }

  static long offer(Topic topic, String origin) {
    long spread = Key.of(origin.isEmpty() ? topic.backend() : origin).hash();
    return (long) idOf(topic) << Integer.SIZE | spread >>> Integer.SIZE;
  }

  /**
   * Returns a feed's stand-ins, best first: the best-ranked server of each of up to three zones, or
   * the best two if there is one zone. Servers that know the same candidates choose alike.
   */
  static List<Candidate> choose(Collection<Candidate> candidates, int feed) {
    List<Ranked> ranked = new ArrayList<>();
    for (Candidate server : candidates) {
      int found = Arrays.binarySearch(server.offers, (long) feed << Integer.SIZE);
      int at = found < 0 ? -found - 1 : found;
      if (at < server.offers.length && server.offers[at] >> Integer.SIZE == feed) {
        long seed = Key.of(server.name).hash() + (int) server.offers[at];
        ranked.add(new Ranked(server, new SplittableRandom(seed).nextLong()));
      }
    }
    ranked.sort(Comparator.comparingLong(Ranked::score));
    Set<String> zones = new HashSet<>();
    List<Candidate> best = ranked.stream().map(Ranked::server).toList();
    List<Candidate> ofZones =
        best.stream().filter(server -> zones.add(server.zone)).limit(MOST_CHOSEN).toList();
    return ofZones.size() >= FEWEST_CHOSEN ? ofZones : best.stream().limit(FEWEST_CHOSEN).toList();
  }

  void write(ByteBuf out) {
    Wire.writeText(out, zone);
    Wire.writeCount(out, offers.length);
    Arrays.stream(offers).forEach(out::writeLong);
  }

  /** Reads what a server wrote. If it has the {@code usual} offers, it shares their array. */
  static Candidate read(String name, ByteBuf in, long[] usual) {
    String zone = Wire.readText(in);
    long[] offers = new long[Wire.readCount(in, in.readableBytes() / Long.BYTES)];
    Arrays.setAll(offers, index -> in.readLong());
    return new Candidate(name, zone, Arrays.equals(offers, usual) ? usual : offers);
  }
}
