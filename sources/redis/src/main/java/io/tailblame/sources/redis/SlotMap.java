package io.tailblame.sources.redis;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.Refusal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which primary has each slot of a cluster, by the word of the nodes that answered one survey.
 *
 * <p>A primary that has been replaced cannot tell. But a majority of the primaries elected its
 * successor, and the successor has the higher epoch. So of two claims to a slot the higher wins,
 * and the map counts only if a majority answered.
 */
final class SlotMap {
  static final int SLOTS = 16384;

  /** The most that a feed can follow, at a thread and ten logins a second for each. */
  static final int MAX_SHARDS = 128;

  private static final Pattern LINE =
      Pattern.compile(
          "(\\w+) (\\S*):(\\d{1,5})@\\d+,?([^, ]*)\\S* (\\S+) \\S+ \\d+ \\d+ (\\d{1,18}) \\w+(.*)");
  private static final Pattern RANGE = Pattern.compile(" (\\d{1,5})(?:-(\\d{1,5}))?");
  private static final Pattern MOVE = Pattern.compile("(\\d+)->-(\\w+)]");

  /** A node. Its address has its host name, if it announces one. */
  record ClusterNode(String id, Authority address, String ipAndPort) {}

  /** A line of {@code CLUSTER NODES}. Only a node's own line lists where it is moving slots to. */
  record Claim(
      ClusterNode node, boolean own, long epoch, BitSet slots, Map<String, String> movesTo) {
    boolean outranks(Claim other) {
      return own != other.own ? own : epoch > other.epoch;
    }
  }

  final long beganNanos;
  private final Map<String, Claim> claims = new HashMap<>();
  private final @Nullable ClusterNode[] owners = new ClusterNode[SLOTS];
  private final Set<String> layout = new TreeSet<>();
  private final Set<ClusterNode> voters = new HashSet<>();
  private final Set<ClusterNode> shards = new HashSet<>();

  SlotMap(long beganNanos, Collection<Claim> heard) {
    this.beganNanos = beganNanos;
    heard.forEach(it -> claims.merge(it.node().id(), it, (a, b) -> a.outranks(b) ? a : b));
    BitSet taken = new BitSet();
    Comparator<Claim> latestFirst = Comparator.comparingLong(Claim::epoch).reversed();
    for (Claim claim : claims.values().stream().sorted(latestFirst).toList()) {
      BitSet won = (BitSet) claim.slots().clone();
      won.andNot(taken);
      taken.or(won);
      won.stream().forEach(slot -> owners[slot] = claim.node());
      if (!won.isEmpty()) {
        voters.add(claim.node());
        layout.add(claim.node().id() + Key.wrap(won.toByteArray()).hash() + claim.movesTo());
        claim.movesTo().values().stream()
            .map(claims::get)
            .filter(Objects::nonNull)
            .forEach(target -> shards.add(target.node()));
      }
    }
    shards.addAll(voters);
  }

  /** Parses the answer of the node at a host, which may not know its own address. */
  static List<Claim> parse(String answer, String host) throws Refusal {
    List<Claim> lines = new ArrayList<>();
    for (String text : answer.lines().toList()) {
      Matcher line = LINE.matcher(text);
      if (!line.matches()) {
        throw new Refusal("Redis's answer to CLUSTER NODES has a line that cannot be read");
      }
      List<String> flags = List.of(line.group(5).split(",", -1));
      String name =
          Stream.of(line.group(4), line.group(2))
              .filter(it -> !it.isEmpty())
              .findFirst()
              .orElse(host);
      var node =
          new ClusterNode(
              line.group(1),
              new Authority(name, Integer.parseInt(line.group(3))),
              line.group(2) + ':' + line.group(3));
      Map<String, String> movesTo = new TreeMap<>();
      MOVE.matcher(line.group(7)).results().forEach(it -> movesTo.put(it.group(1), it.group(2)));
      if (!flags.contains("handshake")) {
        lines.add(
            new Claim(
                node,
                flags.contains("myself"),
                Long.parseLong(line.group(6)),
                slotsIn(line.group(7)),
                movesTo));
      }
    }
    return lines;
  }

  private static BitSet slotsIn(String text) throws Refusal {
    BitSet slots = new BitSet();
    for (Matcher range = RANGE.matcher(text); range.find(); ) {
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first > last || last >= SLOTS) {
        throw new Refusal("Redis's answer to CLUSTER NODES has a slot that is out of range");
      }
      slots.set(first, last + 1);
    }
    return slots;
  }

  List<ClusterNode> nodes() {
    return claims.values().stream().map(Claim::node).toList();
  }

  /** Returns the nodes that may take writes: each slot's primary, and any that it is moving to. */
  Set<ClusterNode> shards() {
    return shards;
  }

  /** Returns null if the slot has no primary, or changed hands during the survey. */
  @Nullable ClusterNode ownerOf(int slot) {
    return owners[slot];
  }

  /** Returns where a slot's primary sends a client, given the address in its {@code ASK}. */
  @Nullable ClusterNode shardAt(String address) {
    return shards.stream()
        .filter(
            it ->
                address.equals(it.address().host() + ':' + it.address().port())
                    || address.equals(it.ipAndPort()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a node that had slots has none now, as after a failover. */
  boolean hasLostAPrimaryOf(SlotMap earlier) {
    return !voters.containsAll(earlier.voters);
  }

  boolean hasMajority() {
    return 2 * voters.stream().filter(this::answered).count() > voters.size();
  }

  boolean hasEveryShard() {
    return !shards.isEmpty() && shards.stream().allMatch(this::answered);
  }

  /** Returns a hash of where each slot is, and where it is moving to. */
  long layout() {
    return Key.of(layout.toString()).hash();
  }

  private boolean answered(ClusterNode node) {
    return requireNonNull(claims.get(node.id())).own();
  }
}
