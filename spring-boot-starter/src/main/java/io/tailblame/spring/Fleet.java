package io.tailblame.spring;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tailblame.cluster.FleetMember;
import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Tls;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.engine.Engine;
import io.tailblame.source.ChangeFeed;
import io.tailblame.time.Tasks;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.SmartInitializingSingleton;

/**
 * The app's links to its fleet. This bean exists when {@code tailblame.name} is set, and there is
 * no fleet file.
 */
public final class Fleet implements AutoCloseable, SmartInitializingSingleton {
  private static final int EVENT_LOOPS = 2;

  private final AtomicBoolean closed = new AtomicBoolean();
  private final Engine engine;
  private final Network network;
  private final FleetMember member;
  private final @Nullable FeedClient relays;

  /** The process must {@linkplain ServerMemory#claimName have its name}. */
  Fleet(Engine engine, TailblameProperties properties, @Nullable Path policyFile) {
    FleetSettings settings = settings(properties);
    this.engine = engine;
    List<Address> relayAddresses = addresses(properties.relays());
    Security security = security(properties);
    network = new Network(security, EVENT_LOOPS);
    try {
      member = FleetMember.join(engine, network, settings, policyFile);
    } catch (RuntimeException e) {
      network.close();
      throw e;
    }
    relays = relayAddresses.isEmpty() ? null : new FeedClient(network, relayAddresses);
  }

  /** Holds the app's start until it has taken its keys from its peers. */
  @Override
  public void afterSingletonsInstantiated() {
    member.ready().toCompletableFuture().join();
  }

  /** Returns the feed that the fleet's relays offer for a backend. */
  public ChangeFeed relayedFeed(String backend) {
    if (relays == null) {
      throw new IllegalStateException("set tailblame.relays to read the feed of " + backend);
    }
    return relays.feed(backend);
  }

  static FleetSettings settings(TailblameProperties properties) {
    return new FleetSettings(
        requireNonNull(properties.name()),
        addresses(properties.controllers()),
        properties.stateDirectory(),
        cell(properties.cell(), requireNonNullElse(properties.zone(), "").strip()));
  }

  private static Security security(TailblameProperties properties) {
    Security own = naming("tailblame.secret", () -> Security.withSecretIfAny(properties.secret()));
    String second = properties.secondSecret();
    Security both =
        second == null ? own : naming("tailblame.second-secret", () -> own.alsoAccepting(second));
    String fleet = properties.fleetName();
    Security security =
        fleet == null ? both : naming("tailblame.fleet-name", () -> both.withFleetName(fleet));
    TailblameProperties.TlsFiles tls = properties.tls();
    return tls == null
        ? security
        : security.withTls(Tls.fromPem(tls.certificate(), tls.key(), tls.trust()));
  }

  private static Security naming(String property, Supplier<Security> reader) {
    try {
      return reader.get();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(property + ": " + e.getMessage());
    }
  }

  private static @Nullable CellSettings cell(TailblameProperties.@Nullable Cell cell, String zone) {
    if (cell == null) {
      return null;
    }
    Address advertise = cell.advertise() == null ? null : Address.parse(cell.advertise());
    var settings =
        new CellSettings(
            requireNonNullElse(cell.name(), ""),
            Address.parse(requireNonNullElse(cell.listen(), "127.0.0.1:7300")),
            advertise,
            addresses(cell.seeds()));
    return zone.isEmpty() ? settings : settings.inZone(zone);
  }

  private static List<Address> addresses(List<String> texts) {
    return texts.stream().map(Address::parse).toList();
  }

  void handOver() {
    Tasks.runOnOwnThread(member::handOver);
  }

  boolean isOf(Engine other) {
    return engine == other;
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      Tasks.runOnOwnThread(this::leave);
    }
  }

  private void leave() {
    member.close(); // It hands over only the entries that the relays still vouch for.
    if (relays != null) {
      relays.close();
    }
    network.close();
  }
}
