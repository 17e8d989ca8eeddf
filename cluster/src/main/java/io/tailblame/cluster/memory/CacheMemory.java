package io.tailblame.cluster.memory;

import io.tailblame.cluster.link.Address;
import io.tailblame.internal.store.ArenaStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's store, in a file of shared memory that its next process reattaches. Where that cannot
 * be had, the store is in the process's own memory, and the log says why.
 *
 * <p>Close the engine first, which leaves its entries in the store, and then this.
 */
public final class CacheMemory implements AutoCloseable {
  /** The place that means to keep nothing. */
  public static final String OFF = "off";

  /** The environment variable that replaces the usual place. */
  public static final String VARIABLE = "TAILBLAME_SHARED_MEMORY";

  private static final String DEFAULT_PLACE = "/dev/shm";
  private static final Logger LOG = LoggerFactory.getLogger(CacheMemory.class);

  /** More than the layout of the largest store. */
  private static final int MAX_TRAILER_BYTES = 512 << 20;

  /** A backend takes up to 90 KB of a trailer, so this is enough for about forty. */
  private static final int LEAST_TRAILER_ROOM_BYTES = 7 << 19;

  /** So much of that room stays free, for the policy's file and its replacement. */
  private static final int POLICY_ROOM_BYTES = 128 << 10;

  private final ArenaStore store;
  private final @Nullable Path policyFile;
  private @Nullable Attachment attachment;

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

  private record Attachment(SharedFile file, Trailer trailer) {}

  private CacheMemory(
      ArenaStore store, @Nullable Attachment attachment, @Nullable Path policyFile) {
    this.policyFile = policyFile;
    this.store = store;
    this.attachment = attachment;
  }

  /**
   * Opens a server's store, with whatever its last process kept.
   *
   * @param place a directory in a tmpfs, or {@link #OFF}. Null is the usual one: that in {@link
   *     #VARIABLE}, or else /dev/shm.
   */
  public static CacheMemory open(@Nullable String place, Owner owner, long capacityBytes) {
    String chosen =
        place != null ? place : Objects.toString(System.getenv(VARIABLE), DEFAULT_PLACE);
    Path policyFile = null;
    if (chosen.equals(OFF)) {
      // Entries that were kept before this run will not hear of its drops.
      CacheDirectory.discard(Path.of(usualPlace()), owner.id());
    } else {
      try {
        var directory = new CacheDirectory(Path.of(chosen));
        policyFile = directory.claimPolicyFile(owner);
        return attach(directory, owner, capacityBytes, policyFile);
      } catch (IOException e) {
        LOG.warn(
            "The cache starts empty and will not outlive this process, since the shared memory in"
                + " {} cannot be used: {}",
            chosen,
            e.getClass() == IOException.class ? e.getMessage() : e.toString());
      }
    }
    return new CacheMemory(new ArenaStore(capacityBytes), null, policyFile);
  }

  /** Returns where a run that kept its cache would have left it, unless it was told otherwise. */
  static String usualPlace() {
    String named = System.getenv(VARIABLE);
    return named == null || named.equals(OFF) ? DEFAULT_PLACE : named;
  }

  private static CacheMemory attach(
      CacheDirectory directory, Owner owner, long wantedBytes, Path policyFile) throws IOException {
    Trailer trailer = Trailer.of(owner.id() + " " + owner.fleet());
    SharedFile file = directory.lock(owner.id());
    try {
      long trailerRoomBytes = SharedFile.inHugePages(wantedBytes / 1024 + LEAST_TRAILER_ROOM_BYTES);
      long capacityBytes = fit(directory, wantedBytes, trailerRoomBytes);
      long arenaBytes = SharedFile.inHugePages(capacityBytes);
      makeRoom(directory, file, arenaBytes);
      byte[] layout = takeLayout(file, trailer, owner, arenaBytes);
      // From here until a clean stop the file has no trailer, which is how a crash shows.
      file.setLength(arenaBytes);
      SharedFile.Mapping mapping = file.map(ArenaStore.CHUNK_BYTES);
      if (!file.reserveAfterTheEnd(trailerRoomBytes - POLICY_ROOM_BYTES)) {
        LOG.warn(
            "The cache may not outlive this process, unless its tmpfs has {} MB free at the stop",
            trailerRoomBytes >> 20);
      }
      if (!mapping.huge()) {
        LOG.warn(
            "Some of the cache may lack huge pages, which slows hits. Before Linux 6.1, mount the"
                + " tmpfs with huge=always");
      }
      ArenaStore empty = ArenaStore.over(mapping.chunks(), capacityBytes);
      ArenaStore store = layout == null ? empty : restore(empty, layout, file);
      return new CacheMemory(store, new Attachment(file, trailer), policyFile);
    } catch (IOException | RuntimeException e) {
      try (file) {
        Files.deleteIfExists(file.path);
      }
      throw e;
    }
  }

  /**
   * Returns the capacity to use. A tmpfs is often given just the cache's size, and then the
   * trailer's room comes out of the cache. What is free does not count, since the next start must
   * come to the same capacity.
   */
  private static long fit(CacheDirectory directory, long wantedBytes, long trailerRoomBytes) {
    long arenaBytes = SharedFile.inHugePages(wantedBytes);
    long spareBytes = directory.totalBytes() - arenaBytes;
    if (spareBytes < 0 || spareBytes >= trailerRoomBytes || arenaBytes < 4 * trailerRoomBytes) {
      return wantedBytes;
    }
    LOG.warn(
        "The cache has {} MB less than its capacity, which its tmpfs needs in order to keep it",
        trailerRoomBytes >> 20);
    return arenaBytes - trailerRoomBytes;
  }

  private static void makeRoom(CacheDirectory directory, SharedFile file, long arenaBytes)
      throws IOException {
    if (!Trailer.ends(file)) {
      file.freeAfterTheEnd();
    }
    long neededBytes = arenaBytes - Math.min(arenaBytes, file.length());
    directory.sweep(neededBytes);
    if (directory.freeBytes() < neededBytes) {
      throw new IOException(
          "it has room for %d MB, and the cache needs %d MB; make it larger"
              .formatted((directory.freeBytes() + file.length()) >> 20, arenaBytes >> 20));
    }
  }

  /** Returns the layout that a clean stop left, or null if there is none that can be trusted. */
  private static byte @Nullable [] takeLayout(
      SharedFile file, Trailer trailer, Owner owner, long arenaBytes) throws IOException {
    if (file.length() == 0) {
      LOG.info("The cache is in {}, so that it can outlive this process", file.path);
      return null;
    }
    long trailerBytes = file.length() - arenaBytes - Seal.BYTES;
    String doubt;
    if (!Trailer.ends(file)) {
      doubt = "its server did not stop cleanly";
    } else if (CacheDirectory.waitedTooLong(file)) {
      doubt = "it is over an hour old";
    } else if (trailerBytes <= 0
        || trailerBytes > Math.min(MAX_TRAILER_BYTES, arenaBytes / 32 + (192 << 20))) {
      doubt = "it has another capacity";
    } else {
      try {
        byte[] layout =
            trailer.decode(
                file.read(arenaBytes, (int) trailerBytes), owner.id() + " " + owner.unnamedFleet());
        if (Seal.isUnbroken(file)) {
          return layout;
        }
        doubt = "it has been copied or changed since its server stopped";
      } catch (IllegalArgumentException e) {
        doubt = e.getMessage();
      }
    }
    logColdStart(file, doubt);
    return null;
  }

  private static ArenaStore restore(ArenaStore empty, byte[] layout, SharedFile file) {
    try {
      ArenaStore restored = empty.restore(layout);
      LOG.info("Reattached the cache in {}", file.path);
      return restored;
    } catch (IllegalArgumentException e) {
      logColdStart(file, e.getMessage());
      return empty;
    }
  }

  private static void logColdStart(SharedFile file, @Nullable String doubt) {
    LOG.warn("The cache starts empty, since {} cannot be trusted: {}", file.path, doubt);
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
    Attachment attached = attachment;
    attachment = null;
    if (attached == null) {
      return;
    }
    try (SharedFile file = attached.file()) {
      boolean kept = false;
      try {
        kept = save(file, attached.trailer());
      } finally {
        if (!kept) {
          Files.deleteIfExists(file.path);
        }
      }
    } catch (IOException e) {
      LOG.warn("The cache could not be kept for the next start: {}", e.toString());
    }
  }

  private boolean save(SharedFile file, Trailer trailer) throws IOException {
    byte[] layout = store.save();
    if (layout == null || !Files.exists(file.path)) {
      return false;
    }
    file.append(trailer.encode(layout));
    Seal.append(file); // That also frees the room which the trailer did not need.
    LOG.warn(
        "The cache stays in memory for this server's next start. To free its {} MB, delete {}",
        file.length() >> 20,
        file.path);
    return true;
  }
}
