package io.tailblame.server.config;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fleet file, checked. Each field is described in docs/configuration.md. */
public record Fleet(
    long cacheBytes,
    long goalNanos,
    String policy,
    boolean observeOnly,
    boolean pool,
    Access access,
    List<InetSocketAddress> controllers,
    List<InetSocketAddress> relays,
    Map<String, List<InetSocketAddress>> cells,
    int maxConnections,
    Map<String, BackendConfig> backends) {
  private static final long MIN_CACHE_BYTES = 8L << 20;
  private static final int MAX_BACKENDS = 256;
  private static final int MIN_SECRET_CHARS = 16;
  private static final List<String> POLICIES =
      List.of("tail-blame", "robinhood", "static", "shared-lru");

  /** Who may connect, and how. The same for every link. */
  public record Access(@Nullable String secret, @Nullable Tls tls) {
    @Override
    public String toString() {
      return "Access[secret " + (secret == null ? "unset" : "set") + ", tls " + tls + "]";
    }
  }

  /** PEM files: this process's certificate chain and key, and the authority that it trusts. */
  public record Tls(Path certificate, Path key, Path trust) {}

  /** Reads a fleet file. Each backend's {@code source} section is checked when it is first used. */
  public static Fleet read(Path file) {
    return parse(file, Yaml.load(file), System.getenv());
  }

  static Fleet parse(Path file, byte[] content, Map<String, String> environment) {
    return Yaml.parse(file.toString(), content, environment).read(top -> from(top, file));
  }

  /** Parses a server's capacity, for the file and for the flag that overrides it. */
  public static long capacityBytes(String text) {
    long bytes = Units.sizeBytes(text);
    if (bytes < MIN_CACHE_BYTES) {
      throw new IllegalArgumentException("write at least " + Units.formatSize(MIN_CACHE_BYTES));
    }
    return bytes;
  }

  private static Fleet from(Field top, Path file) {
    top.get("version").or("1").choice(List.of("1"));
    List<InetSocketAddress> relays = addresses(top.get("relays"));
    Map<String, List<InetSocketAddress>> cells = new LinkedHashMap<>();
    top.get("cells").entries().forEach((name, members) -> cells.put(name, addresses(members)));
    return new Fleet(
        top.get("cache").parse(Fleet::capacityBytes),
        BackendConfig.duration(top.get("goal").or("150ms"), "1ms", "1m"),
        top.get("policy").or("tail-blame").choice(POLICIES),
        top.get("observe_only").or("false").flag(),
        top.get("pool").or("true").flag(),
        new Access(
            top.get("secret").ifPresent(Fleet::secret),
            top.get("tls").ifPresent(tls -> tls(tls, file))),
        addresses(top.get("controllers")),
        relays,
        cells,
        (int) top.get("max_connections").or("10000").integer(1, 1_000_000),
        backends(top, relays));
  }

  private static Map<String, BackendConfig> backends(Field top, List<InetSocketAddress> relays) {
    Field list = top.get("backends").required();
    if (list.list().size() > MAX_BACKENDS) {
      throw list.error("over the limit of " + MAX_BACKENDS + " backends; merge some");
    }
    Field deadline = top.get("deadline").or("500ms");
    BackendConfig.deadlineNanos(deadline);
    Map<String, BackendConfig> backends = new LinkedHashMap<>();
    long reservedMillionths = 0;
    for (Field item : list.list()) {
      BackendConfig backend = BackendConfig.from(item, deadline, relays);
      if (backends.put(backend.name(), backend) != null) {
        throw item.get("name").error("'" + backend.name() + "' is used twice; rename one");
      }
      reservedMillionths += backend.floorMillionths();
    }
    if (reservedMillionths > 1_000_000) {
      throw list.error("the pins and floors add up to more than 100%; lower some");
    }
    return backends;
  }

  static List<InetSocketAddress> addresses(Field list) {
    return list.list().stream().map(item -> item.parse(Address::parse)).toList();
  }

  private static String secret(Field field) {
    String secret = field.text().strip();
    if (secret.length() < MIN_SECRET_CHARS) {
      throw field.error("too short; use at least " + MIN_SECRET_CHARS + " random characters");
    }
    return secret;
  }

  private static Tls tls(Field tls, Path file) {
    return new Tls(
        pem(tls.get("certificate"), file), pem(tls.get("key"), file), pem(tls.get("trust"), file));
  }

  private static Path pem(Field field, Path file) {
    Path path = field.parse(file::resolveSibling);
    if (!Files.isReadable(path)) {
      throw field.error("cannot read " + path + "; give the path of a PEM file");
    }
    return path;
  }
}
