package io.tailblame.audit.mixed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.audit.Backend;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Which keys one backend has been asked for since this was made, by the backend's own record. The
 * databases keep one only after {@link Fleet#logQueries}.
 */
final class FetchedKeys {
  private static final Pattern REDIS_KEYS = Pattern.compile("\\[MGET, [^]]*");
  private static final Pattern POSTGRES_KEYS =
      Pattern.compile("(?i)parameters: \\$1 = '\\d+', \\$2 = '\\{[^}]*");

  private final MixedFleet fleet;
  private final History history;
  private final Backend backend;
  private final double from = History.now();
  private int logFrom;

  FetchedKeys(MixedFleet fleet, History history, Backend backend) throws IOException {
    this.fleet = fleet;
    this.history = history;
    this.backend = backend;
    if (backend.isRedis()) {
      fleet.redis("SLOWLOG RESET");
    } else if (!backend.isHttp()) {
      logFrom = postgresLog().length();
    }
  }

  /** One for each fetch. Redis lists only the first 30 keys of a large batch. */
  List<Key> keys() throws IOException {
    return ranks().stream().map(rank -> new Key(backend, rank)).toList();
  }

  private List<Integer> ranks() throws IOException {
    if (backend.isHttp()) {
      return history.fetches.stream()
          .filter(fetch -> fetch.key().backend() == backend && fetch.arrived() >= from)
          .map(Fetch::key)
          .map(Key::rank)
          .toList();
    }
    return backend.isRedis()
        ? inSlowLog(SafeEncoder.encodeObject(fleet.redis("SLOWLOG GET -1")).toString(), backend)
        : inPostgresLog(postgresLog().substring(logFrom));
  }

  static List<Integer> inSlowLog(String log, Backend backend) {
    return ranks(log, REDIS_KEYS, Pattern.compile("(?<= " + backend.label + ":)\\d+"));
  }

  static List<Integer> inPostgresLog(String log) {
    return ranks(log, POSTGRES_KEYS, Pattern.compile("(?<=[{,\"])\\d+"));
  }

  private static List<Integer> ranks(String log, Pattern keys, Pattern rank) {
    return keys.matcher(log)
        .results()
        .flatMap(query -> rank.matcher(query.group()).results())
        .map(MatchResult::group)
        .map(Integer::valueOf)
        .toList();
  }

  private String postgresLog() throws IOException {
    return Files.readString(fleet.postgres.child.directory.resolve("log"), ISO_8859_1);
  }
}
