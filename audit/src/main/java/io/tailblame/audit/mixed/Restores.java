package io.tailblame.audit.mixed;

import static java.util.stream.Collectors.toMap;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Postgres;
import io.tailblame.audit.Promise;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Verdict;
import java.util.List;
import java.util.Map;

/**
 * Takes PostgreSQL back to a cold copy, after writes that every server has cached. The copy is
 * restored, or promoted as a standby, while one relay sleeps through it all, or none does.
 *
 * <p>Versions go back here, so these reads are judged on the spot and kept out of the history.
 */
final class Restores {
  private static final List<Key> KEYS = Key.range(Backend.ORDERS, 1, 100);
  private static final int WATCH_MS = 6000;

  private final MixedFleet fleet;
  private final Load load;
  private final Verdict verdict;

  private Restores(MixedFleet fleet, Load load, Verdict verdict) {
    this.fleet = fleet;
    this.load = load;
    this.verdict = verdict;
  }

  /** Call it with the load stopped. */
  static void run(MixedFleet fleet, Load load, History history, Verdict verdict) throws Exception {
    var restores = new Restores(fleet, load, verdict);
    fleet.postgres.set("max_slot_wal_keep_size", "1GB"); // So that a copy has the relays' slots.
    for (boolean failover : List.of(false, true)) {
      for (List<Child> asleep :
          List.of(
              List.<Child>of(),
              List.of(fleet.relays.get(0).child()),
              List.of(fleet.relays.get(1).child()))) {
        restores.undoWrites(failover, asleep);
      }
    }
    fleet.postgres.set("max_slot_wal_keep_size", "-1");
    Threads.sleep(PageJudge.RECOVERY_MS);
    new ReadBack(fleet, history).run("the restores");
  }

  private void undoWrites(boolean failover, List<Child> asleep) throws Exception {
    Postgres postgres = fleet.postgres;
    String what =
        (failover ? "a failover" : "a restore")
            + ", with paused "
            + asleep.stream().map(relay -> relay.name).toList();
    Threads.sleep(PageJudge.RECOVERY_MS);
    Map<Key, Integer> copied = versions();
    postgres.child.end("INT");
    for (Child relay : asleep) {
      relay.signal("STOP");
    }
    postgres.child.copy("data", "copy");
    postgres.child.restart();
    KEYS.forEach(load::write);
    watch(versions(), "the writes before " + what);

    postgres.child.end(failover ? "QUIT" : "INT");
    postgres.child.copy("copy", "data");
    if (failover) {
      postgres.startAsStandby();
      postgres.promote();
    } else {
      postgres.child.restart();
    }
    for (Child relay : asleep) {
      relay.signal("CONT");
    }
    watch(copied, what);
    KEYS.forEach(load::write); // The history is true again, and the new log passes the old.
    watch(versions(), "the writes after " + what);
  }

  private Map<Key, Integer> versions() {
    return KEYS.stream().collect(toMap(key -> key, load::version));
  }

  /** Reads from now on, and judges what is asked for once the bound has passed. */
  private void watch(Map<Key, Integer> versions, String after) {
    double from = History.now();
    List<Client> clients = fleet.servers.stream().map(fleet::client).toList();
    while (History.now() < from + WATCH_MS) {
      for (Client client : clients) {
        for (Page page : client.read(Read.PLAIN, List.of(KEYS))) {
          page.answers()
              .forEach(answer -> judge(answer, page, page.sent() - from, versions, after));
        }
      }
      Threads.sleep(100);
    }
    clients.forEach(Client::close);
  }

  private void judge(
      Answer answer, Page page, double ageMs, Map<Key, Integer> versions, String after) {
    if (ageMs > (answer.failed() ? PageJudge.RECOVERY_MS : PageJudge.STALE_MS)) {
      int version = versions.getOrDefault(answer.key(), 0);
      int right = answer.key().isAbsent(version) ? Answer.NIL : version;
      verdict.check(
          Promise.RESTORED,
          answer.version() == right,
          () ->
              "%s, not %d, %.0f ms after %s; %s"
                  .formatted(answer, right, ageMs, after, page.brief()));
    }
  }
}
