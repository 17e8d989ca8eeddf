package io.tailblame.server.status;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.tailblame.allocator.model.Profile;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.allocator.sizing.Demand;
import io.tailblame.allocator.sizing.Sizer;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Status;
import io.tailblame.policy.Share;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one of a controller's rounds says of fleets of other sizes. It holds only for a fleet with
 * no disks: see journal/sizing.md.
 */
public final class Sizing {
  /** A backend that is at its ceiling anyway is overloaded, and is reported as that. */
  private static final double NOTABLE_RISE = 1.1;

  /** A fleet as an operator sets it up. The cache is the mean server's. */
  public record Shape(int servers, long cacheBytes) {
    private Sizer.Size size(double partLeft) {
      return new Sizer.Size(servers * partLeft, (double) cacheBytes);
    }
  }

  private final Map<String, Demand> demands = new TreeMap<>();
  private final Shape present;
  private final @Nullable String largestZone;
  private final double zonesPart;

  public Sizing(ControllerSettings settings, Status view) {
    view.decision().forecasts().forEach((name, its) -> addDemand(name, its, settings, view));
    List<Status.Server> heard = view.servers().stream().filter(Status.Server::heard).toList();
    long allBytes = heard.stream().mapToLong(Status.Server::capacityBytes).sum();
    present = new Shape(heard.size(), allBytes / Math.max(1, heard.size()));
    var largest =
        ZoneStatus.of(heard).entrySet().stream()
            .filter(zone -> zone.getValue().capacityBytes() < allBytes)
            .max(comparingLong(zone -> zone.getValue().capacityBytes()));
    largestZone = largest.map(Map.Entry::getKey).orElse(null);
    zonesPart =
        largest.map(zone -> (double) zone.getValue().capacityBytes() / allBytes).orElse(0.0);
  }

  private void addDemand(
      String name, Decision.FetchForecast forecast, ControllerSettings settings, Status view) {
    Profile profile = forecast.profile();
    Share share = view.decision().allocation().shares().get(name);
    if (profile != null && share != null && view.recent().backends().containsKey(name)) {
      boolean pooled =
          share.pooled() && view.servers().stream().anyMatch(it -> it.id().peerAddress() != null);
      demands.put(
          name,
          new Demand(profile, settings.allocator().rule(name), share.terms().missCost(), pooled));
    }
  }

  /** Returns the fleet of the servers that are heard. */
  public Shape present() {
    return present;
  }

  /** Returns the backends that have been watched for long enough, by name. */
  public Map<String, Demand> demands() {
    return present.servers() == 0 ? Map.of() : Collections.unmodifiableMap(demands);
  }

  /** Returns the zone with the most memory, unless the fleet has no other. */
  public @Nullable String largestZone() {
    return largestZone;
  }

  /** Returns each backend's fetches a second in a fleet. */
  public Map<String, Double> fetchesIn(Shape fleet) {
    return sizer().fetchesIn(fleet.size(1));
  }

  /** Does the same after that fleet has lost as large a part as the largest zone is now. */
  public Map<String, Double> fetchesWithoutAZone(Shape fleet) {
    return sizer().fetchesIn(fleet.size(1 - zonesPart));
  }

  private Sizer sizer() {
    return new Sizer(demands(), present.size(1), largestZone != null);
  }

  /** Only a backend that has queued has shown what it cannot bear. */
  List<ZoneRisk> zoneRisks() {
    String zone = largestZone;
    if (zone == null || demands.values().stream().noneMatch(it -> it.profile().queuesThere())) {
      return List.of();
    }
    List<ZoneRisk> risks = new ArrayList<>();
    fetchesWithoutAZone(present)
        .forEach(
            (name, fetches) -> {
              Profile its = requireNonNull(demands.get(name)).profile();
              if (its.queuesThere()
                  && fetches
                      > Math.max(its.provenPerSecond(), NOTABLE_RISE * its.fetchesPerSecond())) {
                risks.add(new ZoneRisk(name, zone, fetches, its.provenPerSecond()));
              }
            });
    return risks;
  }
}
