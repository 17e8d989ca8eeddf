package io.tailblame.server.status;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.BackendMeasurements;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.server.config.Units;
import io.tailblame.server.sidecar.Clients;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A server. Counts are since it started, and all targets and bytes held are from one instant. */
public record ServerStatus(
    String id,
    PolicyVersion policy,
    long capacityBytes,
    long pages,
    long failedPages,
    long peerBytesSent,
    long zoneBytesSent,
    ClientStatus clients,
    @Nullable DiskStatus disk,
    Map<String, BackendTotals> backends)
    implements Status {
  /** The figures of {@link Clients}. */
  public record ClientStatus(
      int connections,
      long heldBytes,
      long refused,
      long dropped,
      long lateReplies,
      long shedPages,
      long unknownKinds,
      double pipelineWaitSeconds) {}

  /**
   * One backend.
   *
   * @param feedAgeSeconds negative if it has no feed
   * @param counts each {@link Counter} that is not zero, by its label
   * @param conditions the reason for each that holds, by its label
   */
  public record BackendTotals(
      long targetBytes,
      long heldBytes,
      long entries,
      long lookups,
      long hits,
      long expired,
      long failedLookups,
      long fetches,
      long fetchesInFlight,
      long filledBytes,
      long peerAsks,
      long peerHits,
      double feedAgeSeconds,
      long feedResets,
      Map<String, Long> counts,
      Map<String, String> conditions) {
    static BackendTotals of(BackendMeasurements backend) {
      Map<String, Long> counts = new TreeMap<>();
      long[] all = backend.counters().all(Counter.values().length);
      for (Counter counter : Counter.values()) {
        long count = counter.isShown() ? all[counter.index()] : 0;
        if (count > 0) {
          counts.put(counter.label(), count);
        }
      }
      Map<String, String> conditions = new TreeMap<>();
      backend
          .conditions()
          .forEach((condition, reason) -> conditions.put(condition.label(), reason));
      return new BackendTotals(
          backend.usage().targetBytes(),
          backend.usage().heldBytes(),
          backend.usage().entries(),
          backend.count(Counter.LOOKUPS),
          backend.count(Counter.HITS),
          backend.count(Counter.EXPIRED),
          backend.count(Counter.FAILED_LOOKUPS),
          backend.count(Counter.FETCHES),
          backend.fetchesInFlight(),
          backend.count(Counter.FILLED_BYTES),
          backend.count(Counter.PEER_ASKS),
          backend.count(Counter.PEER_HITS),
          backend.feedAgeNanos() < 0 ? -1 : backend.feedAgeNanos() / 1e9,
          backend.count(Counter.FEED_RESETS),
          counts,
          conditions);
    }

    private double perLookup(long count) {
      return lookups == 0 ? 0 : (double) count / lookups;
    }
  }

  public static ServerStatus of(
      String id, Engine engine, Clients clients, long peerBytesSent, long zoneBytesSent) {
    Measurements now = engine.totals();
    Map<String, BackendTotals> backends = new TreeMap<>();
    now.backends().forEach((name, backend) -> backends.put(name, BackendTotals.of(backend)));
    return new ServerStatus(
        id,
        engine.policy().version(),
        now.capacityBytes(),
        now.allPages().sum(),
        now.allFailedPages(),
        peerBytesSent,
        zoneBytesSent,
        new ClientStatus(
            clients.connections(),
            clients.heldBytes(),
            clients.refused(),
            clients.dropped(),
            clients.lateReplies(),
            clients.shedPages(),
            clients.unknownKinds(),
            clients.pipelineWaitNanos() / 1e9),
        engine.diskUsage().map(DiskStatus::of).orElse(null),
        backends);
  }

  @Override
  public void register(MeterRegistry registry) {
    new Meters(registry)
        .counter("tailblame.peer.sent.bytes", peerBytesSent)
        .counter("tailblame.zone.sent.bytes", zoneBytesSent)
        .gauge("tailblame.clients", clients.connections())
        .gauge("tailblame.clients.held.bytes", clients.heldBytes())
        .counter("tailblame.clients.refused", clients.refused())
        .counter("tailblame.clients.dropped", clients.dropped())
        .counter("tailblame.late.replies", clients.lateReplies())
        .counter("tailblame.shed.pages", clients.shedPages())
        .counter("tailblame.unknown.kind.pages", clients.unknownKinds())
        .counter("tailblame.pipeline.wait.seconds", clients.pipelineWaitSeconds());
    if (disk != null) {
      disk.register(new Meters(registry));
    }
  }

  /** Returns the lines of the Redis protocol's {@code INFO}. */
  public String info() {
    StringBuilder out = new StringBuilder("redis_mode:standalone\r\nrole:master\r\nloading:0\r\n");
    out.append("\r\n# Tailblame\r\nid:").append(id);
    out.append("\r\nconnected_clients:").append(clients.connections());
    out.append("\r\npages:").append(pages).append("\r\nfailed_pages:").append(failedPages);
    out.append("\r\nshed_pages:").append(clients.shedPages());
    out.append("\r\npipeline_wait_ms:").append((long) (1e3 * clients.pipelineWaitSeconds()));
    out.append("\r\npeer_bytes_sent:").append(peerBytesSent);
    out.append("\r\nzone_bytes_sent:").append(zoneBytesSent);
    out.append("\r\npolicy_version:").append(policy.counter());
    out.append('/').append(policy.controller()).append('/').append(policy.incarnation());
    out.append("\r\ncapacity_bytes:").append(capacityBytes).append("\r\n");
    out.append(disk == null ? "" : disk.info());
    backends.forEach(
        (name, each) ->
            out.append("backend_" + name + ":target_bytes=" + each.targetBytes())
                .append(",held_bytes=" + each.heldBytes() + ",entries=" + each.entries())
                .append(",lookups=" + each.lookups() + ",hits=" + each.hits())
                .append(",fetches=" + each.fetches() + ",failed=" + each.failedLookups() + "\r\n"));
    return out.toString();
  }

  @Override
  public String describe() {
    Text text = new Text();
    text.line(
        "server %s: a cache of %s, %s, %d clients"
            .formatted(
                id,
                Units.formatSize(capacityBytes),
                policy.counter() == 0
                    ? "no policy yet"
                    : "policy " + policy.counter() + " from " + policy.controller(),
                clients.connections()));
    text.line(
        "since it started: %s pages, %s failed, %s shed under overload, %s lost behind slower pages on shared connections"
            .formatted(
                Text.count(pages),
                Text.count(failedPages),
                Text.count(clients.shedPages()),
                Text.duration(clients.pipelineWaitSeconds())));
    if (disk != null) {
      text.line(disk.describe());
    }
    if (clients.unknownKinds() > 0) {
      text.line(
          "WARNING: %s pages were refused, for naming a kind that the fleet file lacks"
              .formatted(Text.count(clients.unknownKinds())));
    }
    addOwnConditions(text);
    text.line("").row("backend", "target", "held", "lookups", "local hits", "failed", "feed age");
    backends.forEach(
        (name, each) ->
            text.row(
                name,
                Units.formatSize(each.targetBytes()),
                Units.formatSize(each.heldBytes()),
                Text.count(each.lookups()),
                each.lookups() > 0 ? Text.percent(each.perLookup(each.hits())) : Text.NO_DATA,
                Text.count(each.failedLookups()),
                Text.feed(each.feedAgeSeconds(), each.conditions())));
    text.line("");
    Map<String, Map<String, ? extends Number>> counts = new TreeMap<>();
    backends.forEach((name, each) -> counts.put(name, each.counts()));
    text.addFetchCauses("fetches by cause", counts);
    backends.forEach((name, each) -> addNotes(text, name, each));
    for (Counter counter : Counter.values()) {
      long total =
          backends.values().stream()
              .mapToLong(each -> each.counts().getOrDefault(counter.label(), 0L))
              .sum();
      if (total > 0) {
        text.row(Text.words(counter.label()), Text.count(total));
      }
    }
    return text.toString();
  }

  /** Refusals for an unknown kind have a line already, which counts them. */
  private void addOwnConditions(Text text) {
    for (Condition condition : Condition.NOTICED) {
      if (condition.isOfServer() && condition != Condition.UNKNOWN_KIND) {
        backends.values().stream()
            .flatMap(each -> Stream.ofNullable(each.conditions().get(condition.label())))
            .findFirst()
            .ifPresent(why -> text.line("WARNING: this server " + condition.phrase() + ": " + why));
      }
    }
  }

  private static void addNotes(Text text, String name, BackendTotals backend) {
    if (backend.feedAgeSeconds() < 0
        && !backend.conditions().containsKey(Condition.LONGER_BOUND.label())) {
      text.noteNoFeed(
          name, backend.perLookup(backend.hits()), backend.perLookup(backend.expired()));
    } else if (Text.isSilent(backend.feedAgeSeconds())) {
      text.line("WARNING: " + Text.silentFeed(name, backend.conditions()));
    }
    for (Condition condition : Condition.NOTICED) {
      String reason = backend.conditions().get(condition.label());
      if (reason != null && !condition.isOfServer()) {
        text.line("WARNING: " + name + " " + condition.phrase() + ": " + reason);
      }
    }
  }
}
