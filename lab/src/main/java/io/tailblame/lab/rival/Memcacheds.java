package io.tailblame.lab.rival;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.spotify.folsom.MemcacheClient;
import com.spotify.folsom.MemcacheClientBuilder;
import com.spotify.folsom.transcoder.ByteArrayTranscoder;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.lab.fleet.AppPlan;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One app's clients of the fleet's memcacheds. Any thread may call it.
 *
 * <p>Each zone's memcacheds hold a copy of everything, as with EVCache. A set or a delete goes to
 * every zone. A get goes to the app's own zone, and then to another for what that one lacks.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed set is a later miss; a delete, stale reads.
final class Memcacheds implements AutoCloseable {
  private static final int MAX_OUTSTANDING = 100_000;
  private static final int NO_EXPIRY = 0;

  private final boolean asksAnotherZone = Boolean.getBoolean("rival.askAnotherZone");
  private final int self;
  private final MemcacheClient<byte[]> own;
  private final List<MemcacheClient<byte[]>> copies = new ArrayList<>();

  /** The address of each app's memcached, by the app's number. */
  private final List<String> addresses;

  Memcacheds(AppPlan plan, Network network) {
    Layout layout = plan.layout();
    self = plan.server();
    int count = Boolean.getBoolean("rival.copyInEachZone") ? layout.scenario().zones() : 1;
    Map<Integer, List<Node>> holders =
        layout.nodes(Role.SERVER).stream()
            .collect(groupingBy(server -> layout.scenario().zoneOf(server.index()) % count));
    for (int i = 0; i < count; i++) {
      List<Node> servers =
          requireNonNull(holders.get((layout.scenario().zoneOf(self) + i) % count));
      copies.add(connect(servers.stream().map(layout::link).toList(), network));
    }
    own = copies.get(0);
    addresses = layout.nodes(Role.SERVER).stream().map(app -> layout.link(app).toString()).toList();
  }

  private static MemcacheClient<byte[]> connect(List<Address> addresses, Network network) {
    MemcacheClientBuilder<byte[]> builder =
        new MemcacheClientBuilder<>(
                Boolean.getBoolean("rival.zstd")
                    ? new ZstdTranscoder()
                    : ByteArrayTranscoder.INSTANCE)
            .withEventLoopGroup(network.loops())
            .withChannelClass(network.channelType())
            .withReplyExecutor(null)
            .withMaxOutstandingRequests(MAX_OUTSTANDING)
            .withBackoff(attempt -> Backends.POLL_MILLIS);
    addresses.forEach(address -> builder.withAddress(address.host(), address.port()));
    return "binary".equals(System.getProperty("rival.protocol"))
        ? builder.connectBinary()
        : builder.connectAscii();
  }

  /** Completes once every memcached has been reached. */
  CompletableFuture<?> connected() {
    return CompletableFuture.allOf(
        copies.stream()
            .map(copy -> copy.fullyConnectedFuture().toCompletableFuture())
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Completes the misses that memcached has values for, and hands on the rest. */
  void get(List<Miss> misses, Consumer<List<Miss>> rest) {
    get(own, misses, lacking -> getElsewhere(lacking, rest));
  }

  private void getElsewhere(List<Miss> misses, Consumer<List<Miss>> rest) {
    for (MemcacheClient<byte[]> other : copies.subList(1, copies.size())) {
      if (asksAnotherZone && !misses.isEmpty() && other.isConnected()) {
        get(other, misses, rest);
        return;
      }
    }
    rest.accept(misses);
  }

  private void get(MemcacheClient<byte[]> copy, List<Miss> misses, Consumer<List<Miss>> rest) {
    copy.get(misses.stream().map(miss -> miss.item().name()).toList())
        .whenComplete(
            (values, failure) -> {
              List<Miss> lacking = new ArrayList<>();
              for (int i = 0; i < misses.size(); i++) {
                byte[] value = values == null ? null : values.get(i);
                if (value == null) {
                  lacking.add(misses.get(i));
                  continue;
                }
                misses.get(i).value().complete(value);
                if (!copy.equals(own)) {
                  own.set(misses.get(i).item().name(), value, NO_EXPIRY);
                }
              }
              rest.accept(lacking);
            });
  }

  void set(Item item, byte[] value) {
    toEachZone(copy -> copy.set(item.name(), value, NO_EXPIRY));
  }

  void delete(List<Item> items) {
    toEachZone(copy -> items.forEach(item -> copy.delete(item.name())));
  }

  private void toEachZone(Consumer<MemcacheClient<byte[]>> request) {
    copies.stream().filter(MemcacheClient::isConnected).forEach(request);
  }

  /**
   * Returns whether this is the one app that deletes a backend's changes. The next app takes over
   * from one whose memcached has gone, since the two share a machine.
   */
  boolean isInvalidator(int backend) {
    int app = backend % addresses.size();
    while (app != self && !isConnected(addresses.get(app))) {
      app = (app + 1) % addresses.size();
    }
    return app == self;
  }

  private boolean isConnected(String address) {
    return copies.stream()
        .map(copy -> copy.getAllNodes().get(address))
        .anyMatch(node -> node != null && node.isConnected());
  }

  @Override
  public void close() {
    copies.forEach(MemcacheClient::shutdown);
  }
}
