package io.tailblame.server.config;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Tls;
import io.tailblame.policy.PageKinds;
import io.tailblame.sources.support.Reread;
import io.tailblame.sources.support.Shared;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fleet file, checked. Each field is described in docs/configuration.md. */
public record Fleet(
    long cacheBytes,
    @Nullable DiskConfig disk,
    long goalNanos,
    String policy,
    boolean observeOnly,
    boolean pool,
    boolean pacing,
    Security security,
    @Nullable Path trust,
    List<Address> controllers,
    List<Address> relays,
    Map<String, List<Address>> cells,
    @Nullable String zone,
    int maxConnections,
    Map<String, BackendConfig> backends,
    PageKinds pages,
    Field top) {
  private static final long MIN_CACHE_BYTES = 8L << 20;
  private static final int MAX_BACKENDS = 256;
  private static final Shared<Supplier<Tls>> TLS_FILES = new Shared<>();

  /** Reads a fleet file. Each backend's {@code source} section is checked when it is first used. */
  public static Fleet read(Path file) {
    return parse(file, Yaml.load(file), System.getenv());
  }

  /**
   * Reads it for a command, which needs no private key and no disk's key. The result has no disk,
   * and its security has no TLS.
   */
  public static Fleet readAsClient(Path file) {
    return Yaml.parse(file.toString(), Yaml.load(file), false, System.getenv())
        .read(top -> from(top, /* runs= */ false));
  }

  static Fleet parse(Path file, byte[] content, Map<String, String> environment) {
    return read(Yaml.parse(file.toString(), content, false, environment));
  }

  static Fleet read(Field top) {
    return top.read(same -> from(top, /* runs= */ true));
  }

  /** Parses a server's capacity, for the file and for the flag that overrides it. */
  public static long capacityBytes(String text) {
    long bytes = Units.sizeBytes(text);
    if (bytes < MIN_CACHE_BYTES) {
      throw new IllegalArgumentException("write at least " + Units.formatSize(MIN_CACHE_BYTES));
    }
    return bytes;
  }

  /** Returns the secret itself, for a client of this fleet. */
  public @Nullable String secret() {
    return top.get("secret").ifPresent(field -> field.text().strip());
  }

  /** Returns whether a server has a way to find others. */
  public boolean hasPeers() {
    return !controllers.isEmpty() || !cells.isEmpty();
  }

  /** Returns what a controller needs of this file. */
  public AllocatorSettings allocatorSettings() {
    AllocatorSettings settings =
        AllocatorSettings.of(goalNanos).withPooling(pool).withPacing(pacing).withPages(pages);
    for (BackendConfig backend : backends.values()) {
      settings = settings.withRule(backend.name(), backend.rule());
    }
    return settings;
  }

  /** Returns the fields that an edit changed, of those that are read only at the start. */
  List<String> changesNeedingRestart(Fleet edited) {
    return Stream.of(
            "fleet",
            "cache",
            "disk",
            "disk_writes",
            "disk_key",
            "secret",
            "second_secret",
            "tls",
            "controllers",
            "relays",
            "cells",
            "zone",
            "max_connections")
        .filter(name -> !top.get(name).plain().equals(edited.top.get(name).plain()))
        .toList();
  }

  private static Fleet from(Field top, boolean runs) {
    if (!runs) {
      Stream.of("disk", "disk_writes", "disk_key", "tls").forEach(name -> top.get(name).defer());
    }
    top.get("version").or("1").choice(List.of("1"));
    Map<String, List<Address>> cells = new LinkedHashMap<>();
    top.get("cells").entries().forEach((name, members) -> cells.put(name, addresses(members)));
    boolean pool = top.get("pool").or("true").flag();
    long cacheBytes = top.get("cache").parse(Fleet::capacityBytes);
    long goalNanos = PagesConfig.goalNanos(top.get("goal").or("150ms"));
    Map<String, BackendConfig> backends = backends(top, pool);
    return new Fleet(
        cacheBytes,
        runs ? DiskConfig.read(top) : null,
        goalNanos,
        top.get("policy").or(Allocators.TAIL_BLAME).choice(Allocators.NAMES),
        top.get("observe_only").or("false").flag(),
        pool,
        top.get("pacing").or("true").flag(),
        runs ? withTls(security(top), top.get("tls")) : security(top),
        top.get("tls").ifPresent(tls -> tls.get("trust").file()),
        addresses(top.get("controllers")),
        addresses(top.get("relays")),
        cells,
        top.get("zone").ifPresent(Field::text),
        (int) top.get("max_connections").or("10000").integer(1, 1_000_000),
        backends,
        PagesConfig.read(top.get("pages"), goalNanos, backends.keySet()),
        top);
  }

  private static Map<String, BackendConfig> backends(Field top, boolean pool) {
    Field list = top.get("backends").required();
    if (list.list().size() > MAX_BACKENDS) {
      throw list.error("over the limit of " + MAX_BACKENDS + " backends; merge some");
    }
    long deadlineNanos = BackendConfig.deadlineNanos(top.get("deadline").or("500ms"));
    Map<String, BackendConfig> backends = new LinkedHashMap<>();
    AllocatorSettings fit = AllocatorSettings.of(1);
    for (Field item : list.list()) {
      BackendConfig backend = new BackendConfig(item, deadlineNanos, pool);
      if (backends.put(backend.name(), backend) != null) {
        throw item.get("name").error("'" + backend.name() + "' is used twice; rename one");
      }
      AllocatorSettings before = fit;
      fit = item.build(() -> before.withRule(backend.name(), backend.rule()));
    }
    return backends;
  }

  private static List<Address> addresses(Field list) {
    return list.list().stream().map(item -> item.parse(Address::parse)).toList();
  }

  private static Security security(Field top) {
    Field secret = top.get("secret");
    Security security = Security.NONE;
    if (secret.present()) {
      security = secret.parseSecret(Security::withSecret);
    }
    Field second = top.get("second_secret");
    if (second.present()) {
      security = second.parseSecret(security::alsoAccepting);
    }
    Field name = top.get("fleet");
    if (name.present()) {
      security = name.parse(security::withFleetName);
    }
    return security;
  }

  private static Security withTls(Security security, Field tls) {
    if (!tls.present()) {
      return security;
    }
    List<Field> fields = Stream.of("certificate", "key", "trust").map(tls::get).toList();
    List<Path> files = fields.stream().filter(Field::present).map(Field::file).toList();
    return security.withTls(Tls.following(tls.follow(TLS_FILES, files, () -> readTls(fields))));
  }

  private static Supplier<Tls> readTls(List<Field> fields) {
    List<Path> files = fields.stream().map(Fleet::pem).toList();
    return Reread.of(files, contents -> Tls.fromPem(files.get(0), files.get(1), files.get(2)));
  }

  private static Path pem(Field field) {
    Path path = field.file();
    if (!Files.isReadable(path)) {
      throw field.error("cannot read " + path + "; give the path of a PEM file");
    }
    return path;
  }
}
