package io.tailblame.cluster.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.cluster.memory.CacheMemory.Owner;
import io.tailblame.data.Key;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that only a server's latest run has a cache on this machine. An earlier run's cache
 * does not hear of the drops that a later run takes, so it must never be reattached.
 *
 * <p>A run that keeps a cache leaves a link to it where any later run looks, whatever that run's
 * settings are: at the top of a tmpfs. One link is in /dev/shm. Another is beside the cache, for a
 * container that keeps its tmpfs but gets a new /dev/shm.
 */
final class Signposts {
  private static final Logger LOG = LoggerFactory.getLogger(Signposts.class);

  private Signposts() {}

  /** Leaves links to a server's cache file, which is in {@code directory}. */
  static void put(Owner owner, CacheDirectory directory, Path file) {
    link(owner, directory, file);
    try {
      link(owner, new CacheDirectory(CacheMemory.DEFAULT_PLACE), file);
    } catch (IOException e) {
      warnOfNoLink(file, e);
    }
  }

  /**
   * Deletes the links that a namesake in another fleet left to a file which is now sealed as this
   * server's. That server would follow them, and delete this one's cache.
   */
  static void takeOver(Owner owner, CacheDirectory directory, Path file) {
    try {
      for (CacheDirectory each :
          List.of(directory, new CacheDirectory(CacheMemory.DEFAULT_PLACE))) {
        for (Path link : linksTo(file, each)) {
          if (!isOf(owner, link.getFileName().toString())) {
            Files.deleteIfExists(link);
          }
        }
      }
    } catch (IOException e) {
      LOG.debug("Another fleet's links to {} may remain: {}", file, e.toString());
    }
  }

  /** Returns whether a file has links, and all of them are those of a server of another fleet. */
  static boolean showAnotherFleet(Owner owner, CacheDirectory directory, Path file)
      throws IOException {
    List<Path> links = linksTo(file, directory);
    return !links.isEmpty()
        && links.stream().noneMatch(link -> isOf(owner, link.getFileName().toString()));
  }

  private static List<Path> linksTo(Path file, CacheDirectory directory) throws IOException {
    return directory.links().stream().filter(link -> isSameFile(link, file)).toList();
  }

  private static boolean isSameFile(Path link, Path file) {
    try {
      return Files.isSameFile(link, file);
    } catch (IOException leadsNowhere) {
      return false;
    }
  }

  /** Each has a new name, since another server may be about to clear the last one away. */
  private static void link(Owner owner, CacheDirectory directory, Path file) {
    String name = startOf(owner) + FleetTags.of(owner) + "." + Long.toHexString(System.nanoTime());
    try {
      List<Path> earlier = linksOf(owner, directory);
      Files.createSymbolicLink(directory.resolve(name), file.toAbsolutePath());
      for (Path link : earlier) {
        Files.deleteIfExists(link);
      }
    } catch (IOException e) {
      warnOfNoLink(file, e);
    }
  }

  private static void warnOfNoLink(Path file, IOException e) {
    LOG.warn("Delete {} before this server runs with its cache elsewhere: {}", file, e.toString());
  }

  /** Deletes the cache that a server's last run left, unless it is in {@code place}. */
  static void endOtherCaches(Owner owner, @Nullable Path place) {
    for (Path parent : lookouts()) {
      try {
        if (CacheDirectory.existsIn(parent)) {
          follow(new CacheDirectory(parent), owner, place);
        }
      } catch (IOException e) {
        LOG.warn("A cache that {} kept may not have been deleted: {}", owner.id(), e.toString());
      }
    }
  }

  /** Also clears away any server's links that lead nowhere. */
  private static void follow(CacheDirectory directory, Owner owner, @Nullable Path place)
      throws IOException {
    for (Path link : linksOf(owner, directory)) {
      if (Files.exists(link) && !leadsTo(link, place, owner)) {
        Path file = link.toRealPath();
        Files.deleteIfExists(file);
        LOG.info("Deleted {}, which would not hear of this run's drops", file);
      }
    }
    for (Path link : directory.links()) {
      if (Files.notExists(link)) {
        Files.deleteIfExists(link);
      }
    }
  }

  private static List<Path> linksOf(Owner owner, CacheDirectory directory) throws IOException {
    return directory.links().stream()
        .filter(link -> isOf(owner, link.getFileName().toString()))
        .toList();
  }

  private static boolean isOf(Owner owner, String name) {
    int from = startOf(owner).length();
    int to = name.lastIndexOf('.');
    return name.startsWith(startOf(owner))
        && from < to
        && FleetTags.areOfOneFleet(name.substring(from, to), FleetTags.of(owner));
  }

  private static String startOf(Owner owner) {
    return Long.toHexString(Key.of(owner.id()).hash()) + ".of-";
  }

  private static boolean leadsTo(Path link, @Nullable Path place, Owner owner) throws IOException {
    return place != null && isSameFile(link, CacheDirectory.fileIn(place, owner.id()));
  }

  /** Returns /dev/shm, and where each other tmpfs is mounted. */
  private static List<Path> lookouts() {
    try (Stream<String> mounts = Files.lines(Path.of("/proc/self/mounts"), ISO_8859_1)) {
      Stream<Path> tops =
          mounts
              .map(line -> line.split(" ", -1))
              .filter(fields -> fields[2].equals("tmpfs"))
              .map(fields -> new File(fields[1].translateEscapes()))
              .filter(File::isDirectory)
              .map(File::toPath);
      return Stream.concat(Stream.of(CacheMemory.DEFAULT_PLACE), tops).distinct().toList();
    } catch (IOException notLinux) {
      return List.of();
    }
  }
}
