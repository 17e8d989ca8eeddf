package io.tailblame.server.status;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tailblame.allocator.observe.BackendObservation.Reported;
import io.tailblame.cluster.control.Status.Change;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.server.status.Notice.Level;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Notice notices} of a fleet's status. */
final class Notices {
  private static final int MAX_NAMES_SHOWN = 10;
  private static final double OLD_SECONDS = 6;
  private static final double NOTABLE_SLOW_RATIO = 0.001;
  private static final double NOTABLE_THIN_RATIO = 0.01;

  private final FleetStatus fleet;
  private final boolean byServer;
  private final List<Notice> notices = new ArrayList<>();

  private Notices(FleetStatus fleet, boolean byServer) {
    this.byServer = byServer;
    this.fleet = fleet;
  }

  static List<Notice> of(FleetStatus fleet, boolean byServer) {
    var all = new Notices(fleet, byServer);
    all.addServers();
    fleet.kinds().stream().skip(1).forEach(all::addIfOffItsGoal);
    fleet.kinds().forEach(all::addIfThin);
    fleet.unlistedKinds().forEach(all::addUnlistedKind);
    all.addSharedConnections();
    all.addFailures();
    all.addSilentFeeds();
    fleet.backends().forEach(all::addIfOverloaded);
    fleet.zoneRisks().forEach(all::addZoneRisk);
    Condition.NOTICED.forEach(all::addCondition);
    if (!byServer) {
      all.notices.addAll(ofChanges(fleet));
    }
    List.of(Counter.values()).forEach(all::addIfUnusual);
    return all.notices.stream().sorted(comparing(Notice::level)).toList();
  }

  /** Returns a notice for each way in which servers came or went. */
  static List<Notice> ofChanges(FleetStatus fleet) {
    var all = new Notices(fleet, /* byServer= */ false);
    List.of(Change.values()).forEach(all::addChange);
    return all.notices;
  }

  private void addServers() {
    warnOf(
        "unheard",
        fleet.unheard(),
        who -> "the verdict and all rates leave out " + who + ", unheard");
    fleet
        .zones()
        .forEach(
            (name, zone) -> {
              if (zone.serversHeard() == 0 && fleet.serversHeard() > 0) {
                add(
                    "zone " + name,
                    Level.ALARM,
                    null,
                    zone.serversKnown(),
                    "no server of zone " + name + " is heard");
              }
            });
    double ageSeconds = fleet.reportAgeSeconds();
    if (ageSeconds > OLD_SECONDS && fleet.serversHeard() > 0) {
      add(
          "old",
          Level.WARNING,
          null,
          ageSeconds,
          "these figures are up to " + Math.round(ageSeconds) + " s old");
    }
    List<String> failing = fleet.failingOutsideOn();
    if (!failing.isEmpty()) {
      String text =
          "pages fail on %s with no backend to blame: they are shed, too large, or name a backend"
                  .formatted(servers(failing))
              + " that is not open there";
      add("failing outside", Level.ALARM, null, failing.size(), text);
    }
    warnOf("behind", fleet.behind(), who -> "the newest policy has yet to be applied by " + who);
    long unpooled = fleet.serversUnpooled();
    if (unpooled > 0 && fleet.serversHeard() > 1) {
      String text =
          "%d servers are heard, and %d of them %s not pool, for want of --peer-listen"
              .formatted(fleet.serversHeard(), unpooled, unpooled == 1 ? "does" : "do");
      add("unpooled", Level.WARNING, null, (double) unpooled, text);
    }
  }

  private void warnOf(String topic, List<String> names, UnaryOperator<String> text) {
    if (byServer && names.size() <= MAX_NAMES_SHOWN) {
      for (String name : names) {
        add(topic + " " + name, Level.WARNING, null, 1, text.apply(servers(List.of(name))));
      }
    } else if (!names.isEmpty()) {
      add(topic, Level.WARNING, null, names.size(), text.apply(servers(names)));
    }
  }

  /** The first kind has the headline. A minor kind is meant to give way, so it raises no alarm. */
  private void addIfOffItsGoal(KindStatus kind) {
    Level level = kind.minor() ? Level.EVENT : Level.ALARM;
    if (kind.verdict() == Verdict.FAILING) {
      String text = "%s of %s pages fail".formatted(Text.percent(kind.failedRatio()), kind.name());
      add(
          "failing pages " + kind.name(),
          level,
          null,
          kind.failedRatio(),
          text + kind.mostlyBecauseOf());
    } else if (kind.verdict() == Verdict.OVER_GOAL) {
      double p99 = requireNonNull(kind.p99Seconds());
      String text =
          "%s pages have a p99 of %s, over their goal of %s"
              .formatted(kind.name(), Text.duration(p99), Text.duration(kind.goalSeconds()));
      add("slow pages " + kind.name(), level, null, p99, text + kind.mostlyBecauseOf());
    }
  }

  private void addIfThin(KindStatus kind) {
    if (kind.thinRatio() > NOTABLE_THIN_RATIO) {
      List<String> leftOut =
          fleet.backends().entrySet().stream()
              .filter(each -> each.getValue().perSecond().containsKey(Counter.LEFT_OUT.label()))
              .map(Map.Entry::getKey)
              .toList();
      String text =
          "%s of %s pages go without an optional part%s"
              .formatted(
                  Text.percent(kind.thinRatio()),
                  kind.name(),
                  leftOut.isEmpty() ? "" : "; lookups are left out at " + list(leftOut));
      add(
          "thin pages " + kind.name(),
          kind.minor() ? Level.EVENT : Level.WARNING,
          null,
          kind.thinRatio(),
          text);
    }
  }

  private void addUnlistedKind(String kind, double pagesPerSecond) {
    String text =
        "servers have %s pages, %s a second, but this controller's fleet file lacks that kind, so its goal is not watched"
            .formatted(kind, Text.count(pagesPerSecond));
    add("unlisted pages " + kind, Level.WARNING, null, pagesPerSecond, text);
  }

  private void addSharedConnections() {
    String label = Counter.SLOW_PAGES_ON_SHARED_CONNECTIONS.label();
    ToDoubleFunction<String> rateOf =
        name -> requireNonNull(fleet.backends().get(name)).perSecond().getOrDefault(label, 0.0);
    double perSecond = fleet.backends().keySet().stream().mapToDouble(rateOf).sum();
    if (perSecond > NOTABLE_SLOW_RATIO * fleet.pagesPerSecond()) {
      String text =
          String.format(
              Locale.ROOT,
              "%,.1f pages a second miss their goal only because they share a Redis connection with"
                  + " a slower page, which mostly waits for %s: give each page a connection from a"
                  + " pool, or ask over HTTP",
              perSecond,
              Collections.max(fleet.backends().keySet(), comparingDouble(rateOf)));
      add("shared connections", Level.WARNING, null, perSecond, text);
    }
  }

  private void addFailures() {
    byServers(BackendStatus::failing, BackendStatus::failingOn)
        .forEach(
            (servers, backends) -> {
              if (servers.isEmpty() || backends.size() == 1) {
                backends.forEach((name, backend) -> addFailing(name, backend, servers));
              } else {
                String text =
                    "lookups fail on %s only, for %s"
                        .formatted(servers(servers), list(backends.keySet()));
                double size = backends.values().stream().mapToDouble(Notices::failureSize).sum();
                add("failing on " + servers, Level.ALARM, null, size, text);
              }
            });
  }

  private void addFailing(String name, BackendStatus backend, List<String> servers) {
    String where = servers.isEmpty() ? "" : " on " + servers(servers);
    String kind = backend.failedKind() == null ? "" : backend.failedKind() + " ";
    String pages = Text.percent(backend.failedPageRatio()) + " of " + kind + "pages";
    boolean isPriced = backend.conditions().containsKey(Condition.OVERLOADED.label());
    String how =
        backend.failureRatio() >= BackendStatus.FAILING_RATIO
            ? Text.percent(backend.failureRatio()) + " of its fetches fail, and it fails " + pages
            : "its lookups " + (isPriced ? "are refused or " : "") + "time out on " + pages;
    add(
        "failing",
        Level.ALARM,
        name,
        failureSize(backend),
        name + " is failing" + where + ": " + how);
  }

  private static double failureSize(BackendStatus backend) {
    return backend.failureRatio() + backend.failedPageRatio();
  }

  private void addSilentFeeds() {
    byServers(backend -> Text.isSilent(backend.feedAgeSeconds()), BackendStatus::feedSilentOn)
        .forEach(
            (servers, backends) -> {
              if (servers.isEmpty()) {
                backends.forEach(
                    (name, its) ->
                        add(
                            "silent",
                            Level.WARNING,
                            name,
                            0,
                            Text.silentFeed(name, its.conditions())));
              } else {
                String text =
                    "feeds are silent on %s only, for %s"
                        .formatted(servers(servers), list(backends.keySet()));
                add("silent on " + servers, Level.WARNING, null, 0, text);
              }
            });
  }

  /**
   * Groups the backends that have a trouble by the servers that report it. Where those are over
   * half of the fleet it is the backend's own, and is listed under no servers.
   */
  private Map<List<String>, Map<String, BackendStatus>> byServers(
      Predicate<BackendStatus> troubled, Function<BackendStatus, List<String>> where) {
    Map<List<String>, Map<String, BackendStatus>> groups = new LinkedHashMap<>();
    fleet
        .backends()
        .forEach(
            (name, backend) -> {
              if (troubled.test(backend)) {
                List<String> servers = where.apply(backend);
                groups
                    .computeIfAbsent(
                        2 * servers.size() > fleet.serversHeard() ? List.of() : servers,
                        unused -> new TreeMap<>())
                    .put(name, backend);
              }
            });
    return groups;
  }

  private void addIfOverloaded(String name, BackendStatus backend) {
    boolean priced = backend.conditions().containsKey(Condition.OVERLOADED.label());
    if ((priced || backend.fetchBudget() > 0) && !backend.down()) {
      add(
          "overloaded",
          Level.WARNING,
          name,
          0,
          name + " seems overloaded, so servers limit its fetches");
    }
  }

  private void addZoneRisk(ZoneRisk risk) {
    String text =
        "%s could not bear the loss of zone %s: it would get about %s fetches a second, and can serve at most about %s"
            .formatted(
                risk.backend(),
                risk.zone(),
                Text.count(risk.fetchesPerSecond()),
                Text.count(risk.ceilingPerSecond()));
    add("zone risk", Level.WARNING, risk.backend(), risk.fetchesPerSecond(), text);
  }

  private void addCondition(Condition condition) {
    if (condition.isOfServer()) {
      fleet.backends().values().stream()
          .flatMap(backend -> Stream.ofNullable(backend.conditions().get(condition.label())))
          .max(comparingInt(Reported::servers))
          .ifPresent(by -> addServersCondition(condition, by));
    } else {
      addBackendsCondition(condition);
    }
  }

  /** Each server and reason is a topic, so that no passing trouble takes the place of a fault. */
  private void addServersCondition(Condition condition, Reported by) {
    if (by.servers() > by.byServer().size()) {
      String text =
          "the cache %s on %d of %d servers%s: %s"
              .formatted(
                  condition.phrase(),
                  by.servers(),
                  fleet.serversHeard(),
                  by.byServer().isEmpty() ? "" : ", such as " + list(by.byServer().keySet()),
                  by.reason());
      add(condition.label(), Level.WARNING, null, by.servers(), text);
      return;
    }
    Map<String, List<String>> byReason = new TreeMap<>();
    by.byServer()
        .forEach(
            (name, why) -> byReason.computeIfAbsent(why, unused -> new ArrayList<>()).add(name));
    byReason.forEach(
        (why, names) ->
            warnOf(
                condition.label() + " " + why,
                names,
                who ->
                    "%s%s %s: %s"
                        .formatted(
                            names.size() == 1 || byServer ? "" : "each of ",
                            who,
                            condition.phrase(),
                            why)));
  }

  /** Backends that give one reason share a notice, or a deploy would raise one for each. */
  private void addBackendsCondition(Condition condition) {
    Map<Reported, List<String>> groups = new LinkedHashMap<>();
    fleet
        .backends()
        .forEach(
            (name, backend) -> {
              Reported by = backend.conditions().get(condition.label());
              if (by != null) {
                groups.computeIfAbsent(by, unused -> new ArrayList<>()).add(name);
              }
            });
    boolean planned = condition == Condition.TAKING_OVER || condition == Condition.HANDING_OVER;
    groups.forEach(
        (by, names) -> {
          String subject = (names.size() == 1 ? "" : "each of ") + list(names);
          String text =
              "%s %s on %d of %d servers: %s"
                  .formatted(
                      subject, condition.phrase(), by.servers(), fleet.serversHeard(), by.reason());
          notices.add(
              new Notice(
                  condition.label() + " " + names.get(0),
                  planned ? Level.EVENT : Level.WARNING,
                  names.size() == 1 ? names.get(0) : null,
                  (double) by.servers() * names.size(),
                  text));
        });
  }

  private void addChange(Change change) {
    List<String> names =
        fleet.serverChanges().entrySet().stream()
            .filter(each -> each.getValue() == change)
            .map(Map.Entry::getKey)
            .toList();
    if (!names.isEmpty()) {
      String text = servers(names) + " " + change.name().toLowerCase(Locale.ROOT);
      if (change == Change.FORGOTTEN) {
        text += " after ten minutes of silence, and no longer counted";
      }
      add(text, Level.EVENT, null, 0, text);
    }
  }

  private void addIfUnusual(Counter counter) {
    if (counter.isRoutine()) {
      return;
    }
    List<String> names = new ArrayList<>();
    double perSecond = 0;
    for (Map.Entry<String, BackendStatus> each : fleet.backends().entrySet()) {
      Double rate = each.getValue().perSecond().get(counter.label());
      if (rate != null) {
        names.add(each.getKey());
        perSecond += rate;
      }
    }
    if (!names.isEmpty()) {
      String text =
          String.format(
              Locale.ROOT,
              "%s: %,.1f a second, for %s",
              Text.words(counter.label()),
              perSecond,
              list(names));
      add(counter.label(), Level.EVENT, null, perSecond, text);
    }
  }

  private void add(String kind, Level level, @Nullable String backend, double size, String text) {
    notices.add(
        new Notice(backend == null ? kind : kind + " " + backend, level, backend, size, text));
  }

  private static String servers(List<String> names) {
    return (names.size() == 1 ? "server " : "servers ") + list(names);
  }

  private static String list(Collection<String> names) {
    int more = names.size() - MAX_NAMES_SHOWN;
    String shown = names.stream().limit(MAX_NAMES_SHOWN).collect(joining(", "));
    return more <= 0 ? shown : shown + " and " + more + " more";
  }
}
