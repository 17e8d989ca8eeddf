package io.tailblame.cluster.memory;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.link.Address;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Inheritance;
import io.tailblame.time.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's store, in a file of shared memory that its next process reattaches, however this one
 * ends. Where that cannot be had, the store is in the process's own memory, and the log says why.
 *
 * <p>Close the engine first, which leaves its entries in the store, and then this.
 */
public final class CacheMemory implements AutoCloseable {
  /** The place that means to keep nothing. */
  public static final String OFF = "off";

  /** The environment variable that replaces the usual place. */
  public static final String VARIABLE = "TAILBLAME_SHARED_MEMORY";

  static final Path DEFAULT_PLACE = Path.of("/dev/shm");

  private static final Logger LOG = LoggerFactory.getLogger(CacheMemory.class);

  /** This much of the tmpfs stays free, for the policy's file and its replacement. */
  private static final int POLICY_ROOM_BYTES = 128 << 10;

  private final ArenaStore store;
  private final @Nullable Path policyFile;
  private final ScheduledExecutorService sealer =
      Executors.newSingleThreadScheduledExecutor(Tasks.daemons("tailblame-seal"));
  private @Nullable Attachment attachment;

  /** See {@link CacheDirectory#claimPresence}. */
  private @Nullable SharedFile presence;

  /**
   * The server that a cache belongs to.
   *
   * @param id names the file
   * @param fleetName tells it from a server of another fleet that has the same id, or is empty
   * @param controllers do that for a fleet with no name
   */
  public record Owner(String id, String fleetName, List<String> controllers) {
    public Owner(String id, String fleetName) {
      this(id, fleetName, List.of());
    }

    public static Owner of(String id, String fleetName, List<Address> controllers) {
      return new Owner(
          id, fleetName, controllers.stream().map(Address::toString).sorted().toList());
    }

    String fleet() {
      return fleetName.isEmpty() ? unnamedFleet() : fleetName;
    }

    String unnamedFleet() {
      return controllers.toString();
    }
  }

  private record Attachment(SharedFile file, Seal seal) {}

  private CacheMemory(
      ArenaStore store,
      @Nullable Attachment attachment,
      @Nullable SharedFile presence,
      @Nullable Path policyFile) {
    this.presence = presence;
    this.policyFile = policyFile;
    this.store = store;
    this.attachment = attachment;
    if (attachment != null) {
      var unused = sealer.scheduleWithFixedDelay(this::renewSeal, 1, 1, SECONDS);
    }
  }

  /**
   * Opens a server's store, with whatever its last process kept.
   *
   * @param place a directory in a tmpfs, or {@link #OFF}. Null is the usual one: that in {@link
   *     #VARIABLE}, or else /dev/shm.
   */
  public static CacheMemory open(@Nullable String place, Owner owner, long capacityBytes) {
    return open(place, owner, capacityBytes, /* hasDisk= */ false);
  }

  /** Does the same for a server that may have a disk. */
  public static CacheMemory open(
      @Nullable String place, Owner owner, long capacityBytes, boolean hasDisk) {
    String chosen = chosen(place);
    Path policyFile = null;
    Path parent = chosen.equals(OFF) ? null : Path.of(chosen);
    Signposts.endOtherCaches(owner, parent);
    CacheDirectory directory = null;
    if (parent != null) {
      try {
        directory = new CacheDirectory(parent);
        policyFile = directory.claimPolicyFile(owner);
        return attach(directory, owner, capacityBytes, hasDisk, policyFile);
      } catch (IOException e) {
        LOG.warn(
            "The cache starts empty and will not outlive this process, since the shared memory in"
                + " {} cannot be used: {}",
            chosen,
            e.getClass() == IOException.class ? e.getMessage() : e.toString());
      }
    }
    SharedFile presence = directory == null ? null : sharePresence(directory, owner);
    return new CacheMemory(new ArenaStore(capacityBytes), null, presence, policyFile);
  }

  private static @Nullable SharedFile sharePresence(CacheDirectory directory, Owner owner) {
    try {
      return directory.sharePresence(owner);
    } catch (IOException e) {
      LOG.debug("Other processes of {} cannot see this one: {}", owner.id(), e.toString());
      return null;
    }
  }

  /** Returns whether a place, as {@link #open} takes it, means to keep nothing. */
  public static boolean isOff(@Nullable String place) {
    return chosen(place).equals(OFF);
  }

  private static String chosen(@Nullable String place) {
    return place != null
        ? place
        : Objects.toString(System.getenv(VARIABLE), DEFAULT_PLACE.toString());
  }

  /** The file holds the store's arena, then its annex, and then a page that ends with the seal. */
  private static CacheMemory attach(
      CacheDirectory directory, Owner owner, long wantedBytes, boolean hasDisk, Path policyFile)
      throws IOException {
    SharedFile file = directory.lock(owner);
    SharedFile presence = null;
    try {
      presence = directory.claimPresence(owner);
      Signposts.put(owner, directory, file.path);
      long roomBytes =
          SharedFile.inHugePages(ArenaStore.annexBytes(wantedBytes) + POLICY_ROOM_BYTES);
      long capacityBytes = fit(directory, wantedBytes, roomBytes);
      long arenaBytes = SharedFile.inHugePages(capacityBytes);
      long fileBytes = arenaBytes + roomBytes - POLICY_ROOM_BYTES;
      makeRoom(directory, file, fileBytes);
      boolean diskWasLeftOut = hasDisk && Seal.wasUsedWithoutDisk(file);
      boolean inherits = canInherit(file, owner, fileBytes);
      if (!(inherits ? file.map(arenaBytes) : file.reserveAndMap(fileBytes, arenaBytes))) {
        LOG.warn(
            "Some of the cache may lack huge pages, which slows hits. Before Linux 6.1, mount the"
                + " tmpfs with huge=always");
      }
      ArenaStore store =
          ArenaStore.over(
              file.chunks(0, arenaBytes),
              file.chunks(arenaBytes, fileBytes - SharedFile.PAGE_BYTES),
              capacityBytes,
              inherits);
      if (diskWasLeftOut) {
        store.noteLastRanWithoutDisk();
      }
      Seal seal =
          new Seal(file, file.chunks(fileBytes - Seal.BYTES, fileBytes).get(0), owner, hasDisk);
      Signposts.takeOver(owner, directory, file.path);
      if (inherits) {
        log(store.inheritance(), file);
      }
      return new CacheMemory(store, new Attachment(file, seal), presence, policyFile);
    } catch (IOException | RuntimeException e) {
      try (file) {
        Files.deleteIfExists(file.path);
      } finally {
        leave(presence);
      }
      throw e;
    }
  }

  /**
   * Returns the capacity to use. A tmpfs is often given just the cache's size, and then the annex's
   * room comes out of the cache. What is free does not count, since the next start must come to the
   * same capacity.
   */
  private static long fit(CacheDirectory directory, long wantedBytes, long roomBytes) {
    long arenaBytes = SharedFile.inHugePages(wantedBytes);
    long spareBytes = directory.totalBytes() - arenaBytes;
    if (spareBytes < 0 || spareBytes >= roomBytes || arenaBytes < 4 * roomBytes) {
      return wantedBytes;
    }
    LOG.warn(
        "The cache has {} MB less than its capacity, which its tmpfs needs in order to keep it",
        roomBytes >> 20);
    return arenaBytes - roomBytes;
  }

  private static void makeRoom(CacheDirectory directory, SharedFile file, long fileBytes)
      throws IOException {
    long neededBytes = fileBytes - Math.min(fileBytes, file.length());
    directory.sweep(neededBytes);
    if (directory.freeBytes() < neededBytes) {
      throw new IOException(
          "it has room for %d MB, and the cache needs %d MB; make it larger"
              .formatted((directory.freeBytes() + file.length()) >> 20, fileBytes >> 20));
    }
  }

  private static boolean canInherit(SharedFile file, Owner owner, long fileBytes)
      throws IOException {
    if (Seal.isUnused(file)) {
      LOG.info("The cache is in {}, so that it can outlive this process", file.path);
      return false;
    }
    String doubt = Seal.doubt(file, owner);
    if (doubt == null && file.length() != fileBytes) {
      doubt = "it has another capacity";
    }
    if (doubt != null) {
      LOG.warn("The cache starts empty, since {} cannot be trusted: {}", file.path, doubt);
    }
    return doubt == null;
  }

  private static void log(Inheritance found, SharedFile file) {
    found.losses().forEach(loss -> LOG.warn("Discarded from {}: {}", file.path, loss));
    if (found.losses().isEmpty() || found.entries() > 0) {
      LOG.info(
          "Reattached the cache in {}, with {} entries{}",
          file.path,
          found.entries(),
          found.crashed() ? ", after a crash" : "");
    }
  }

  private synchronized void renewSeal() {
    try {
      if (attachment != null) {
        attachment.seal().renew();
      }
    } catch (IOException e) {
      LOG.warn("The cache may not outlive this process: {}", e.toString());
    }
  }

  /** Returns a place beside the cache where the server's policy can outlive it, if there is one. */
  public @Nullable Path policyFile() {
    return policyFile;
  }

  public ArenaStore store() {
    return store;
  }

  /** Leaves the file for the next process if the store has kept a backend, or else deletes it. */
  @Override
  public synchronized void close() {
    sealer.shutdown();
    Attachment attached = attachment;
    attachment = null;
    if (attached != null) {
      keepOrDelete(attached);
    }
    leave(presence);
    presence = null;
  }

  private void keepOrDelete(Attachment attached) {
    try (SharedFile file = attached.file()) {
      if (!store.close()) {
        Files.deleteIfExists(file.path);
      } else if (Files.exists(file.path)) {
        attached.seal().renew();
        LOG.warn(
            "The cache stays in memory for this server's next start. To free its {} MB, delete {}",
            file.length() >> 20,
            file.path);
      }
    } catch (IOException e) {
      LOG.warn("The cache could not be kept for the next start: {}", e.toString());
    }
  }

  private static void leave(@Nullable SharedFile presence) {
    try (presence) {
      if (presence != null) {
        presence.deleteUnlessShared();
      }
    } catch (IOException e) {
      LOG.debug("A presence did not close cleanly: {}", e.toString());
    }
  }
}
