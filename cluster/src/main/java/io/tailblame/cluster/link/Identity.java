package io.tailblame.cluster.link;

import io.netty.buffer.ByteBuf;
import io.tailblame.data.Key;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What tells a process's fleet from another that has the same secret. Immutable.
 *
 * <p>It counts only where neither end {@linkplain Security#withFleetName names} its fleet. Such a
 * fleet is known by its controllers, and a cell with none by its seeds. A server with neither is
 * known by nothing, and exchanges no values. See journal/fleet-identity.md.
 */
public final class Identity {
  /** A process that has not said which fleet it is in. */
  static final Identity UNKNOWN =
      new Identity(Role.UNKNOWN, List.of(), List.of(), List.of(), List.of(), List.of());

  private static final int MAX_ITEMS = 64;

  private enum Role {
    UNKNOWN,
    SERVER,
    CONTROLLER,
    RELAY
  }

  private final Role role;

  /** Hashes of addresses as they are written, in order. */
  private final List<Long> controllers;

  private final List<Long> seeds;

  /** The seeds that its file lists for each other cell. They are not sent. */
  private final List<List<Long>> otherSeeds;

  /** A controller's own random number, or those of the controllers that a server last reached. */
  private final List<Long> reached;

  /** Hashes of the machines that a server's controllers, or else its seeds, now resolve to. */
  private final List<Long> resolved;

  private Identity(
      Role role,
      List<Long> controllers,
      List<Long> seeds,
      List<List<Long>> otherSeeds,
      List<Long> reached,
      List<Long> resolved) {
    this.resolved = resolved;
    this.role = role;
    this.controllers = controllers;
    this.seeds = seeds;
    this.otherSeeds = otherSeeds;
    this.reached = reached;
  }

  static Identity ofServer(
      List<Address> controllers, List<Address> seeds, Collection<List<Address>> otherSeeds) {
    List<List<Long>> others = otherSeeds.stream().map(Identity::hashes).toList();
    return new Identity(
        Role.SERVER, hashes(controllers), hashes(seeds), others, List.of(), List.of());
  }

  public static Identity ofController(List<Address> controllers) {
    List<Long> self = List.of(new SecureRandom().nextLong());
    return new Identity(
        Role.CONTROLLER, hashes(controllers), List.of(), List.of(), self, List.of());
  }

  public static Identity ofRelay(List<Address> controllers) {
    return new Identity(
        Role.RELAY, hashes(controllers), List.of(), List.of(), List.of(), List.of());
  }

  private static List<Long> hashes(List<Address> addresses) {
    return addresses.stream().map(Identity::hash).distinct().sorted().limit(MAX_ITEMS).toList();
  }

  /** Hashes an address, so that {@code localhost:7400} and {@code 7400} are alike. */
  static long hash(Address address) {
    boolean alias = address.host().equalsIgnoreCase("localhost");
    Address plain = alias ? Address.loopback(address.port()) : address;
    return Key.of(plain.toString().toLowerCase(Locale.ROOT)).hash();
  }

  /** Returns this identity as it is once a link to the other has opened. */
  Identity afterMeeting(Identity other) {
    if (role != Role.SERVER
        || other.role != Role.CONTROLLER
        || reached.containsAll(other.reached)) {
      return this;
    }
    List<Long> latest =
        Stream.concat(other.reached.stream(), reached.stream()).limit(MAX_ITEMS).toList();
    return new Identity(role, controllers, seeds, otherSeeds, latest, resolved);
  }

  /** Returns this identity as it is once its list has been resolved to these machines. */
  Identity afterResolving(List<Address> machines) {
    List<Long> latest = hashes(machines);
    return latest.equals(resolved)
        ? this
        : new Identity(role, controllers, seeds, otherSeeds, reached, latest);
  }

  /**
   * Returns why the other is taken to be of another fleet, or null if it is not. Both ends come to
   * the same verdict.
   *
   * @param direct whether the link has no tunnel or address translation. If it has, the two ends
   *     may know the same controllers by different addresses.
   */
  @Nullable String conflictWith(Identity other, boolean direct) {
    if (role == Role.SERVER && other.role == Role.SERVER) {
      return conflictWithPeer(other);
    }
    if (!direct || controllers.isEmpty() || other.controllers.isEmpty()) {
      return null;
    }
    // A fleet that is adding a controller can do without policies for a while, but not its feeds.
    boolean same =
        (role == Role.RELAY || other.role == Role.RELAY)
            ? !Collections.disjoint(controllers, other.controllers)
            : controllers.equals(other.controllers);
    return same ? null : "it lists other controllers";
  }

  /**
   * Does the same for a link that carries values, where having nothing to compare is a conflict.
   */
  @Nullable String conflictWithPeer(Identity peer) {
    if (role != Role.SERVER || peer.role != Role.SERVER) {
      return "one of the two has not joined a fleet as a server";
    }
    if (!reached.isEmpty() && !peer.reached.isEmpty()) {
      return Collections.disjoint(reached, peer.reached) ? "it reports to other controllers" : null;
    }
    if (!controllers.equals(peer.controllers)) {
      return "it lists other controllers";
    }
    if (controllers.isEmpty() && (seeds.isEmpty() || peer.seeds.isEmpty())) {
      return "one of the two lists no controllers and no seeds";
    }
    if (controllers.isEmpty() && !seeds.equals(peer.seeds) && !otherSeeds.contains(peer.seeds)) {
      return "it lists other servers for the cell";
    }
    return Collections.disjoint(resolved, peer.resolved)
        ? "the names that both list do not resolve to any machine in common"
        : null;
  }

  @SuppressWarnings("EnumOrdinal") // New roles go last.
  void write(ByteBuf out) {
    Wire.writeCount(out, role.ordinal());
    for (List<Long> items : List.of(controllers, seeds, reached, resolved)) {
      Wire.writeList(out, items, ByteBuf::writeLong);
    }
  }

  static Identity read(ByteBuf in) {
    Role role = Role.values()[Wire.readCount(in, Role.values().length - 1)];
    return new Identity(
        role, readItems(in), readItems(in), List.of(), readItems(in), readItems(in));
  }

  private static List<Long> readItems(ByteBuf in) {
    return Wire.readList(in, MAX_ITEMS, ByteBuf::readLong);
  }
}
