package io.tailblame.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.UncachedNames;
import java.net.InetAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;

/** Checks that the brokers' names still lead to the cluster that is being read. For one thread. */
final class BrokerNames {
  private static final String MOVED = "a broker's name has moved, perhaps to another cluster";

  /**
   * How names are looked up. Kafka's client can be given a listed name's newest spelling, but looks
   * an advertised name up in the JVM's cache.
   */
  record Resolvers(NameWatch.Resolver newest, NameWatch.Resolver cached) {
    static final Resolvers SYSTEM = new Resolvers(UncachedNames.SYSTEM, InetAddress::getAllByName);
  }

  /** The addresses that some names had at one time. */
  private record Addresses(NameWatch watch, Map<String, List<InetAddress>> then) {
    static Addresses of(Collection<String> hosts, NameWatch.Resolver resolver) {
      NameWatch watch = new NameWatch(resolver, hosts.toArray(String[]::new));
      Map<String, List<InetAddress>> then = new HashMap<>();
      hosts.forEach(host -> then.put(host, watch.find(host).addresses()));
      return new Addresses(watch, then);
    }

    boolean haveChanged() {
      return then.values().stream().flatMap(List::stream).anyMatch(watch::hasLost);
    }

    /** Returns the hosts that have none of these addresses by another watch. */
    Set<String> outdatedBy(NameWatch newer) {
      Set<String> hosts = new HashSet<>();
      then.forEach(
          (host, addresses) -> {
            if (!addresses.isEmpty() && addresses.stream().allMatch(newer::hasLost)) {
              hosts.add(host);
            }
          });
      return hosts;
    }
  }

  private final KafkaCluster cluster;
  private final Resolvers resolvers;
  private Addresses listed;

  /** The brokers' own names, as the client dials them and as DNS now has them. */
  private @Nullable Addresses advertised;

  private @Nullable NameWatch advertisedNow;

  BrokerNames(KafkaCluster cluster, Resolvers resolvers) {
    this.cluster = cluster;
    this.resolvers = resolvers;
    listed = Addresses.of(cluster.hosts(), resolvers.newest());
  }

  /** Connects to the addresses that the listed names now have. */
  KafkaClients connect() throws Exception {
    Map<String, String> spellings = new HashMap<>();
    for (String host : cluster.hosts()) {
      spellings.put(host, listed.watch().requireSpelling(host));
    }
    return cluster.respelt(host -> spellings.getOrDefault(host, host)).connect();
  }

  /** Notes the addresses of the brokers' own names. Call it before any record is read or sent. */
  void noteBrokers(Admin connected) throws ExecutionException, InterruptedException {
    List<String> hosts = brokersOf(connected).stream().map(Node::host).toList();
    advertised = Addresses.of(hosts, resolvers.cached());
    advertisedNow = Addresses.of(hosts, resolvers.newest()).watch();
  }

  /**
   * A listed name may rotate among one cluster's addresses, so its change is looked into on the
   * side. A broker's own name may have moved to a copy, which no answer would show.
   */
  void check(Admin connected, List<TopicFacts> topics) throws Exception {
    if (requireNonNull(advertised).haveChanged()) {
      throw new Refusal(MOVED);
    }
    requireNoLeaderAt(advertised.outdatedBy(requireNonNull(advertisedNow)), connected, topics);
    if (!listed.haveChanged()) {
      return;
    }
    listed = Addresses.of(cluster.hosts(), resolvers.newest());
    try (KafkaClients fresh = connect()) {
      if (!brokersOf(connected).equals(brokersOf(fresh.admin()))) {
        throw new Refusal(MOVED);
      }
      ProbeRounds.checkTopics(fresh.admin(), topics);
    }
  }

  /** Only leaders answer probes, so another broker may restart at a new address at no cost. */
  private static void requireNoLeaderAt(Set<String> outdated, Admin admin, List<TopicFacts> topics)
      throws ExecutionException, InterruptedException, Refusal {
    if (outdated.isEmpty()) {
      return;
    }
    List<String> names = topics.stream().map(TopicFacts::name).toList();
    for (TopicDescription topic : admin.describeTopics(names).allTopicNames().get().values()) {
      for (TopicPartitionInfo partition : topic.partitions()) {
        Node leader = partition.leader();
        if (leader != null && outdated.contains(leader.host())) {
          throw NameWatch.stillCached(leader.host());
        }
      }
    }
  }

  private static Set<Node> brokersOf(Admin admin) throws ExecutionException, InterruptedException {
    return Set.copyOf(admin.describeCluster().nodes().get());
  }
}
