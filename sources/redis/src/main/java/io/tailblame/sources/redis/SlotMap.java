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
          "(\\w+) (\\S*):(\\d{1,5})@\\d+,?([^, ]*)\\S* (\\S+) \\S+ \\d+ \\d+ (\\d{1,18}) (\\w+)(.*)");
  private static final Pattern RANGE = Pattern.compile(" (\\d{1,5})(?:-(\\d{1,5}))?");
  private static final Pattern MOVE = Pattern.compile("(\\d+)->-(\\w+)]");

  /** A node. Its address has its host name, if it announces one. */
  record ClusterNode(String id, Authority address, String ip) {}

  /**
   * What speaks for a node's address, from least to most. A node that restarts at a new address
   * goes on giving its old one, though the others have found it.
   */
  enum Reach {
    LOST_BY_A_NODE,
    ITS_OWN_WORD,
    FOUND_BY_A_NODE,
    FOUND_BY_US
  }

  /** A line of {@code CLUSTER NODES}. Only a node's own line lists where it is moving slots to. */
  record Claim(
      ClusterNode node,
      Reach reach,
      boolean own,
      long epoch,
      BitSet slots,
      Map<String, String> movesTo) {
    Claim reachedAs(ClusterNode dialled) {
      return new Claim(dialled, Reach.FOUND_BY_US, own, epoch, slots, movesTo);
    }

    boolean hasSlots() {
      return !slots.isEmpty();
    }

    /** Takes the better address, and the better word on slots, of two lines about one node. */
    Claim merge(Claim other) {
      Claim where = reach.compareTo(other.reach) >= 0 ? this : other;
      Claim what = outranks(other) ? this : other;
      return new Claim(where.node, where.reach, what.own, what.epoch, what.slots, what.movesTo);
    }

    private boolean outranks(Claim other) {
      return own != other.own ? own : epoch > other.epoch;
    }
  }

  final long beganNanos;
  private final Map<String, Claim> claims = new HashMap<>();
  private final @Nullable ClusterNode[] owners = new ClusterNode[SLOTS];
  private final Set<String> layout = new TreeSet<>();
  private final Set<ClusterNode> voters = new HashSet<>();
  private final Set<String> primaryIds = new TreeSet<>();
  private final long primariesHash;
  private final Set<ClusterNode> shards = new HashSet<>();

  SlotMap(long beganNanos, Collection<Claim> heard) {
    this.beganNanos = beganNanos;
    heard.forEach(it -> claims.merge(it.node().id(), it, Claim::merge));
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
    voters.forEach(voter -> primaryIds.add(voter.id()));
    primariesHash = Key.of(primaryIds.toString()).hash();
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
              line.group(1), new Authority(name, Integer.parseInt(line.group(3))), line.group(2));
      boolean own = flags.contains("myself");
      Reach byOthers =
          line.group(7).equals("connected") ? Reach.FOUND_BY_A_NODE : Reach.LOST_BY_A_NODE;
      Map<String, String> movesTo = new TreeMap<>();
      MOVE.matcher(line.group(8)).results().forEach(it -> movesTo.put(it.group(1), it.group(2)));
      if (!flags.contains("handshake")) {
        lines.add(
            new Claim(
                node,
                own ? Reach.ITS_OWN_WORD : byOthers,
                own,
                Long.parseLong(line.group(6)),
                slotsIn(line.group(8)),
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

  /** Returns where a slot is moving to, if that was known when its primary answered. */
  @Nullable ClusterNode importerOf(int slot) {
    ClusterNode owner = owners[slot];
    Claim importer =
        owner == null
            ? null
            : claims.get(
                requireNonNull(claims.get(owner.id())).movesTo().get(String.valueOf(slot)));
    return importer == null ? null : importer.node();
  }

  /** Returns the ids of the nodes that have slots, in order. */
  Set<String> primaryIds() {
    return primaryIds;
  }

  /** Returns a hash of those, which no other cluster has. */
  long primariesHash() {
    return primariesHash;
  }

  /** Returns whether a node that had slots has none now, as after a failover. */
  boolean hasLostAPrimaryOf(SlotMap earlier) {
    return !primaryIds.containsAll(earlier.primaryIds);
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

  boolean answered(ClusterNode node) {
    return requireNonNull(claims.get(node.id())).own();
  }
}
