package io.tailblame.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.UncachedNames;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** Checks that the brokers' names still lead to the cluster that is being read. For one thread. */
final class BrokerNames {
  private static final String MOVED = "a broker's name has moved, perhaps to another cluster";

  /**
   * How names are looked up. Each must give what Kafka's client will dial. The client can be given
   * a listed name's newest spelling, but looks an advertised name up in the JVM's cache.
   */
  record Resolvers(NameWatch.Resolver listed, NameWatch.Resolver advertised) {
    static final Resolvers SYSTEM = new Resolvers(UncachedNames.SYSTEM, InetAddress::getAllByName);
  }

  /** The addresses that some names had at one time. */
  private record Addresses(NameWatch watch, List<InetAddress> then) {
    static Addresses of(Collection<String> hosts, NameWatch.Resolver resolver) {
      NameWatch watch = new NameWatch(resolver, hosts.toArray(String[]::new));
      return new Addresses(
          watch, hosts.stream().flatMap(host -> watch.find(host).addresses().stream()).toList());
    }

    boolean haveChanged() {
      return then.stream().anyMatch(watch::hasLost);
    }

    /** Spells a host so that the JVM's cache gives these addresses. */
    String spelling(String host) {
      return then.stream()
          .map(address -> new InetSocketAddress(address, 0).getHostString())
          .filter(host::equalsIgnoreCase)
          .findFirst()
          .orElse(host);
    }
  }

  private final KafkaCluster cluster;
  private final Resolvers resolvers;
  private Addresses listed;
  private @Nullable Addresses advertised;

  BrokerNames(KafkaCluster cluster, Resolvers resolvers) {
    this.cluster = cluster;
    this.resolvers = resolvers;
    listed = Addresses.of(cluster.hosts(), resolvers.listed());
  }

  /** Connects to the addresses that were last noted for the listed names. */
  KafkaClients connect() throws Exception {
    return cluster.respelt(listed::spelling).connect();
  }

  /** Notes the addresses of the brokers' own names. Call it before any record is read or sent. */
  void noteBrokers(Admin connected) throws ExecutionException, InterruptedException {
    advertised =
        Addresses.of(
            brokersOf(connected).stream().map(Node::host).toList(), resolvers.advertised());
  }

  /**
   * A listed name may rotate among one cluster's addresses, so its change is looked into on the
   * side. A broker's own name may have moved to a copy, which no answer would show.
   */
  void check(Admin connected, List<TopicFacts> topics) throws Exception {
    if (requireNonNull(advertised).haveChanged()) {
      throw new Refusal(MOVED);
    }
    if (!listed.haveChanged()) {
      return;
    }
    listed = Addresses.of(cluster.hosts(), resolvers.listed());
    try (KafkaClients fresh = connect()) {
      if (!brokersOf(connected).equals(brokersOf(fresh.admin()))) {
        throw new Refusal(MOVED);
      }
      ProbeRounds.checkTopics(fresh.admin(), topics);
    }
  }

  private static Set<Node> brokersOf(Admin admin) throws ExecutionException, InterruptedException {
    return Set.copyOf(admin.describeCluster().nodes().get());
  }
}
