package io.tailblame.cluster.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One user's cache files, in a directory that no other user can enter. */
final class CacheDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(CacheDirectory.class);
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final String SUFFIX = ".cache";
  private static final String PRESENCE_SUFFIX = ".running";
  private static final String POLICY_MARK = ".policy-";
  private static final Duration POLICY_LIFE = Duration.ofDays(30);

  /** A server that is starting beside this one locks each file for a moment, to look at it. */
  private static final int LOCK_ATTEMPTS = 20;

  private static final long LOCK_PAUSE_NANOS = MILLISECONDS.toNanos(25);

  private final Path directory;

  /** Opens this user's directory in {@code parent}, which it creates if need be. */
  CacheDirectory(Path parent) throws IOException {
    int user = user();
    directory = directoryOf(parent, user);
    try {
      Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(PRIVATE));
    } catch (FileAlreadyExistsException e) {
      // Anyone may have made it, so it is checked below.
    }
    PosixFileAttributes found =
        Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!found.isDirectory()
        || !found.permissions().equals(PRIVATE)
        || !Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals(user)) {
      throw new IOException(directory + " is not a directory of this user's alone; remove it");
    }
  }

  static boolean existsIn(Path parent) throws IOException {
    return Files.isDirectory(directoryOf(parent, user()));
  }

  /** Returns where a server's file would be, were {@code parent} its place. */
  static Path fileIn(Path parent, String server) throws IOException {
    return directoryOf(parent, user()).resolve(fileNameOf(server));
  }

  Path resolve(String name) {
    return directory.resolve(name);
  }

  List<Path> links() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(Files::isSymbolicLink).toList();
    }
  }

  private static Path directoryOf(Path parent, int user) {
    return parent.resolve("tailblame-" + Integer.toUnsignedString(user));
  }

  private static String fileNameOf(String server) {
    return URLEncoder.encode(server, UTF_8) + SUFFIX;
  }

  /** Asks with no native library, so that {@link #lock} can clear up where there is none. */
  static int user() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"), ISO_8859_1)) {
      String ids = lines.filter(line -> line.startsWith("Uid:")).findFirst().orElseThrow();
      return Integer.parseUnsignedInt(ids.split("\\s+", -1)[2]); // The effective one.
    }
  }

  /** Returns a server's policy file, which it renames if the fleet has changed since the save. */
  Path claimPolicyFile(CacheMemory.Owner owner) throws IOException {
    String start = fileNameOf(owner.id()) + POLICY_MARK;
    String fleet = FleetTags.of(owner);
    Path own = directory.resolve(start + fleet);
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*[0-9a-f]")) {
      for (Path path : paths) {
        String name = path.getFileName().toString();
        if (name.startsWith(start)
            && FleetTags.areOfOneFleet(name.substring(start.length()), fleet)
            && !Files.exists(own)) {
          Files.move(path, own);
        }
      }
    }
    return own;
  }

  /** Deletes the policies of servers that are long gone. */
  private void sweepPolicies() throws IOException {
    long oldestMillis = Instant.now().minus(POLICY_LIFE).toEpochMilli();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, "*" + SUFFIX + POLICY_MARK + "*")) {
      for (Path path : paths) {
        Path cache =
            Path.of(path.toString().substring(0, path.toString().lastIndexOf(POLICY_MARK)));
        if (Files.isRegularFile(path)
            && path.toFile().lastModified() < oldestMillis
            && !Files.exists(cache)) {
          Files.deleteIfExists(path);
        }
      }
    }
  }

  SharedFile lock(CacheMemory.Owner server) throws IOException {
    Path path = directory.resolve(fileNameOf(server.id()));
    try {
      return lock(server, path);
    } catch (LinkageError e) {
      Files.deleteIfExists(path); // Or the cache would take its memory twice.
      throw new IOException("its native library cannot be loaded: " + e, e);
    }
  }

  private SharedFile lock(CacheMemory.Owner server, Path path) throws IOException {
    SharedFile file = patiently(() -> SharedFile.tryLock(path));
    if (file == null) {
      throw isRunning(server);
    }
    return file;
  }

  /**
   * Shows that no other process of a server is running, whose drops its file would not hear of. The
   * result is this process's <em>presence</em>, which fails every later claim until it is closed.
   * Lock the server's file first.
   */
  SharedFile claimPresence(CacheMemory.Owner server) throws IOException {
    SharedFile presence = patiently(() -> SharedFile.tryLock(presenceOf(server)));
    if (presence == null) {
      throw isRunning(server);
    }
    presence.share();
    return presence;
  }

  /**
   * Gives a presence to a process that runs without its file, and ends that file. It does neither,
   * and returns null, if the file is another fleet's.
   */
  @Nullable SharedFile sharePresence(CacheMemory.Owner server) throws IOException {
    Path path = directory.resolve(fileNameOf(server.id()));
    if (Signposts.showAnotherFleet(server, this, path)) {
      return null;
    }
    try {
      return patiently(() -> SharedFile.tryShare(presenceOf(server)));
    } catch (LinkageError e) {
      throw new IOException("its native library cannot be loaded: " + e, e);
    } finally {
      Files.deleteIfExists(path);
    }
  }

  private Path presenceOf(CacheMemory.Owner server) {
    return directory.resolve(fileNameOf(server.id()) + PRESENCE_SUFFIX);
  }

  private static IOException isRunning(CacheMemory.Owner server) {
    return new IOException("another process with the id " + server.id() + " is running");
  }

  /** Deletes the empty files that crashed processes have left. */
  private void sweepPresences() throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + PRESENCE_SUFFIX)) {
      for (Path path : paths) {
        try (SharedFile idle = SharedFile.tryLock(path)) {
          if (idle != null) {
            Files.deleteIfExists(path);
          }
        } catch (IOException e) {
          LOG.debug("Passed over {}: {}", path, e.getMessage()); // Another start may be sweeping.
        }
      }
    }
  }

  @FunctionalInterface
  private interface Locking {
    @Nullable SharedFile attempt() throws IOException;
  }

  private static @Nullable SharedFile patiently(Locking locking) throws IOException {
    for (int attempt = 0; attempt < LOCK_ATTEMPTS; attempt++) {
      SharedFile file = locking.attempt();
      if (file != null) {
        return file;
      }
      LockSupport.parkNanos(LOCK_PAUSE_NANOS);
    }
    return null;
  }

  /**
   * Deletes the files that have waited too long. It then deletes other idle files while the machine
   * lacks {@code neededBytes}, or while the tmpfs does and would not without them.
   */
  void sweep(long neededBytes) throws IOException {
    sweepPolicies();
    sweepPresences();
    long idleBytes = sweep(Seal::waitedTooLong, "its server is long gone");
    boolean canFit = neededBytes <= freeBytes() + idleBytes;
    var unused =
        sweep(
            file -> availableBytes() < neededBytes || (canFit && freeBytes() < neededBytes),
            "this server needs the memory");
  }

  @FunctionalInterface
  private interface Unwanted {
    boolean test(SharedFile file) throws IOException;
  }

  /** Returns the size of the idle files that it leaves. */
  private long sweep(Unwanted unwanted, String reason) throws IOException {
    long leftBytes = 0;
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path path : paths) {
        try (SharedFile file = SharedFile.tryLock(path)) {
          // An empty one takes no memory, and its server is probably about to lock it.
          if (file != null && file.length() > 0 && unwanted.test(file)) {
            Files.delete(path);
            LOG.info("Deleted {}, since {}", path, reason);
          } else if (file != null) {
            leftBytes += file.length();
          }
        } catch (IOException e) {
          LOG.warn("Passed over {}: {}", path, e.getMessage());
        }
      }
    }
    return leftBytes;
  }

  long totalBytes() {
    return directory.toFile().getTotalSpace();
  }

  long freeBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Returns what the machine could give without swapping. */
  private static long availableBytes() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
      return lines
          .filter(line -> line.startsWith("MemAvailable:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .findFirst()
          .orElse(Long.MAX_VALUE);
    }
  }
}
