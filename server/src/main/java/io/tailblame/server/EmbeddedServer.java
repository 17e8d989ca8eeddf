package io.tailblame.server;

import io.tailblame.Tailblame;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.memory.CacheMemory;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.FleetWatcher;
import io.tailblame.time.SystemScheduler;
import io.tailblame.time.Tasks;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A whole server inside an app, opened from the file that the fleet's sidecars, relays and
 * controllers read. It has the file's backends, joins its fleet, and follows edits as a sidecar
 * does.
 *
 * <pre>{@code
 * EmbeddedServer server = EmbeddedServer.builder(Path.of("fleet.yaml"), "shop-7").open();
 * BackendCache<String> catalog = server.cache().existingBackend("catalog", Codec.utf8());
 * }</pre>
 */
public final class EmbeddedServer implements AutoCloseable {
  private static final int EVENT_LOOPS = 2;

  static {
    // Or Netty gives the JDK's flight recorder a listener, which keeps a closed app's classes
    // loaded.
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  private final Resources resources;
  private final Tailblame cache;
  private final FleetServer server;

  private EmbeddedServer(Path file, String id, ServerOptions options, Resources resources) {
    this.resources = resources;
    // JNA keeps an undeployed app in memory, so it is used only where shared memory loads it
    // anyway.
    boolean hasJna = !CacheMemory.isOff(options.sharedMemory());
    FleetWatcher watcher = new FleetWatcher(file, /* readsSources= */ true, hasJna);
    resources.own(watcher); // In case the start fails. It is also closed before the server.
    Network network = resources.own(new Network(watcher.first().security(), EVENT_LOOPS));
    SystemScheduler scheduler = resources.own(new SystemScheduler());
    AtomicReference<Tailblame> opened = new AtomicReference<>();
    WarmUp warmUp = resources.own(new WarmUp(scheduler));
    server =
        new FleetServer(
            new Node(id, watcher.first(), network, scheduler, resources),
            options,
            warmUp,
            (store, noDisk, name) -> {
              warmUp.rehearseInApp(
                  store.inheritance().crashed(),
                  pace ->
                      Rehearsal.play(
                          watcher.first(),
                          /* hasDisk= */ false,
                          scheduler,
                          RehearsedApp::new,
                          pace));
              var unused = noDisk.await(store);
              Tailblame built =
                  Tailblame.builder()
                      .capacityBytes(store.capacityBytes())
                      .store(bytes -> store)
                      .build();
              opened.set(resources.own(built));
              return built.engine();
            });
    cache = Objects.requireNonNull(opened.get());
    cache.setPageKindsOfFile(watcher.first().pages());
    resources
        .own(watcher)
        .watch(fleet -> apply(fleet, watcher.mayHaveMissedEdits()), options::checkStart);
    server.ready().toCompletableFuture().join();
  }

  private void apply(Fleet fleet, boolean missedEdits) {
    server.apply(fleet, missedEdits);
    cache.setPageKindsOfFile(fleet.pages());
  }

  /**
   * Starts to describe a server.
   *
   * @param id unique in the fleet, and the same after a restart, as a sidecar's {@code --id} is
   */
  public static Builder builder(Path fleetFile, String id) {
    return new Builder(fleetFile, id);
  }

  /**
   * Returns the cache. Read a backend of the file through {@link Tailblame#existingBackend}. The
   * app may add backends of its own beside them.
   */
  public Tailblame cache() {
    return cache;
  }

  /** Returns the bytes that it has sent to other servers. */
  public long peerBytesSent() {
    return server.peerBytesSent();
  }

  /** Returns how many of those bytes went to other zones. */
  public long zoneBytesSent() {
    return server.zoneBytesSent();
  }

  /** Hands its entries over, which may take 15 s, and closes the backends and the cache. */
  @Override
  public void close() {
    Tasks.runOnOwnThread(resources::close);
  }

  /** What differs from server to server. Each option matches a flag of {@code tailblame server}. */
  public static final class Builder {
    private final Path file;
    private final String id;
    private @Nullable Path state;
    private @Nullable String sharedMemory;
    private @Nullable Long capacityBytes;
    private @Nullable String cell;
    private @Nullable String zone;
    private @Nullable Address peerListen;
    private @Nullable Address advertise;

    private Builder(Path file, String id) {
      this.file = file;
      this.id = id;
    }

    /** Sets where to keep the last policy across restarts. */
    public Builder stateDirectory(Path directory) {
      this.state = directory;
      return this;
    }

    /**
     * Sets the directory, in a tmpfs, in which the cache outlives {@link EmbeddedServer#close}, or
     * {@code off}. The default is {@code /dev/shm}.
     */
    public Builder sharedMemory(String place) {
      this.sharedMemory = place;
      return this;
    }

    /** Sets this server's capacity, if it differs from the file's. */
    public Builder capacityBytes(long capacityBytes) {
      this.capacityBytes = capacityBytes;
      return this;
    }

    /** Sets the cell that it pools with. The default is {@code default}. */
    public Builder cell(String name) {
      this.cell = name;
      return this;
    }

    /**
     * Sets its zone, which its cell stays within. The default is {@code TAILBLAME_ZONE} in the
     * environment, or else the file's.
     */
    public Builder zone(String name) {
      this.zone = name;
      return this;
    }

    /**
     * Sets where the other servers of its cell reach it, such as {@code 0.0.0.0:7300}. A fleet on
     * several machines needs this to pool.
     */
    public Builder peerListen(String address) {
      this.peerListen = parse("peerListen", address);
      return this;
    }

    /** Sets where they should dial, if that is not where it listens. */
    public Builder advertise(String address) {
      this.advertise = parse("advertise", address);
      return this;
    }

    private static Address parse(String option, String address) {
      try {
        return Address.parse(address);
      } catch (IllegalArgumentException e) {
        throw new ConfigException(option + ": " + e.getMessage());
      }
    }

    /**
     * Opens the server. The first in a JVM rehearses made-up pages for up to 45 s, so that real
     * ones meet compiled code. {@code TAILBLAME_WARM_UP=0s} in the environment cuts that to a few
     * seconds. It waits up to 5 s for feeds to catch up with a cache that it has reattached. In a
     * cell it also waits up to 5 s for a peer, up to 60 s to take over its keys, and up to 5 s more
     * while its peers' asks come to it gradually.
     *
     * @throws ConfigException if the file or an option is wrong, with the place and the fix, or if
     *     a server of this machine has the same id and does not stop within 20 s
     */
    public EmbeddedServer open() {
      ServerOptions options =
          new ServerOptions(
              state,
              sharedMemory,
              null,
              capacityBytes,
              cell,
              zone,
              peerListen,
              advertise,
              null,
              "");
      return Tasks.callOnOwnThread(
          () -> Resources.opening(resources -> new EmbeddedServer(file, id, options, resources)));
    }
  }
}
