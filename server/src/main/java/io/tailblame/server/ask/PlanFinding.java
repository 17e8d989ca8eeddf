package io.tailblame.server.ask;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tailblame.allocator.model.Profile;
import io.tailblame.server.config.Units;
import io.tailblame.server.status.Sizing;
import io.tailblame.server.status.Text;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Each backend's load now, in a planned fleet, and in that fleet after the loss of a zone.
 *
 * @param lostZone the zone whose loss is forecast, or null if the fleet has under two
 */
public record PlanFinding(
    Sizing.Shape present,
    Sizing.Shape planned,
    @Nullable String lostZone,
    Map<String, Row> backends)
    implements Finding {

  /** Fetches, and how many of them would be at the backend at once, on average. */
  public record Load(double fetchesPerSecond, double busyWorkers) {}

  /**
   * One backend.
   *
   * @param servedPerSecond the most fetches that it has been seen to answer
   * @param provenPerSecond the most that it is reckoned to manage, which may be more
   * @param queuesThere whether it has queued at about that rate
   */
  public record Row(
      Load now,
      Load planned,
      @Nullable Load zoneLost,
      double servedPerSecond,
      double provenPerSecond,
      boolean queuesThere) {
    String verdict() {
      double most =
          Math.max(planned.fetchesPerSecond(), zoneLost == null ? 0 : zoneLost.fetchesPerSecond());
      if (most <= servedPerSecond) {
        return "has borne that";
      }
      if (!queuesThere || most <= provenPerSecond) {
        return "untried";
      }
      return planned.fetchesPerSecond() > Math.max(servedPerSecond, provenPerSecond)
          ? "OVERLOADED"
          : "OVERLOADED if a zone is lost";
    }
  }

  static PlanFinding of(Sizing sizing, Request.Plan request) {
    Sizing.Shape present = sizing.present();
    var planned =
        new Sizing.Shape(
            requireNonNullElse(request.servers(), present.servers()),
            requireNonNullElse(request.cacheBytes(), present.cacheBytes()));
    Map<String, Double> whole = sizing.fetchesIn(planned);
    Map<String, Double> less =
        sizing.largestZone() == null ? Map.of() : sizing.fetchesWithoutAZone(planned);
    Map<String, Row> rows = new TreeMap<>();
    sizing
        .demands()
        .forEach(
            (name, demand) -> {
              Profile its = demand.profile();
              Double zoneLost = less.get(name);
              rows.put(
                  name,
                  new Row(
                      load(its, its.fetchesPerSecond()),
                      load(its, requireNonNull(whole.get(name))),
                      zoneLost == null ? null : load(its, zoneLost),
                      its.servedPerSecond(),
                      its.provenPerSecond(),
                      its.queuesThere()));
            });
    return new PlanFinding(present, planned, sizing.largestZone(), rows);
  }

  private static Load load(Profile profile, double fetches) {
    return new Load(fetches, fetches * profile.fetchSeconds());
  }

  @Override
  public boolean succeeded() {
    return !backends.isEmpty();
  }

  @Override
  public String describe() {
    if (backends.isEmpty()) {
      return "There is no forecast yet. It needs the tail-blame policy, and 10 s of pages.\n";
    }
    Text text =
        new Text().line("now:       " + describe(present)).line("planned:   " + describe(planned));
    text.line(
        "zone lost: "
            + (lostZone == null
                ? "no forecast, since the fleet has under two zones"
                : "the planned fleet, without zone " + lostZone));
    text.line("").line("Each figure is fetches a second, with busy workers in brackets.");
    text.rowEndingIn("verdict", "backend", "now", "planned", "zone lost", "most served");
    backends.forEach(
        (name, row) ->
            text.rowEndingIn(
                row.verdict(),
                name,
                describe(row.now()),
                describe(row.planned()),
                describe(row.zoneLost()),
                Text.count(row.servedPerSecond())));
    return text.line("")
        .line("These are rough forecasts for the present traffic, once the caches have filled.")
        .line("In simulations, 59% of them were within 20%, and 90% were within a factor of 2.")
        .toString();
  }

  private static String describe(Sizing.Shape fleet) {
    return "%d server%s, each with a cache of %s"
        .formatted(
            fleet.servers(), fleet.servers() == 1 ? "" : "s", Units.formatSize(fleet.cacheBytes()));
  }

  private static String describe(@Nullable Load load) {
    return load == null
        ? Text.NO_DATA
        : String.format(Locale.ROOT, "%,.0f (%,.1f)", load.fetchesPerSecond(), load.busyWorkers());
  }
}
