package io.tailblame.audit.mixed;

import io.tailblame.audit.Access;
import io.tailblame.audit.Backend;
import io.tailblame.audit.Certificates;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Admission;
import io.tailblame.audit.History.Info;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.HttpPort;
import io.tailblame.audit.Key;
import io.tailblame.audit.Threads;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Comes to the fleet with the wrong settings, as an operator might by mistake. A visit with the
 * right ones shows that each refusal is due to the setting alone.
 */
final class Strangers {
  private static final int STAY_MS = 5000;
  private static final int PAGE_KEYS = 50;

  private final Fleet fleet;
  private final History history;

  private Strangers(Fleet fleet, History history) {
    this.fleet = fleet;
    this.history = history;
  }

  /** Call it once the secret has been changed. */
  static void run(Fleet fleet, History history) throws IOException, InterruptedException {
    var strangers = new Strangers(fleet, history);
    Access right = fleet.newAccess;
    UnaryOperator<String> oldSecret = file -> file.replace("AUDIT_NEW_SECRET", "AUDIT_SECRET");
    strangers.visit("old-secret", oldSecret, fleet.oldAccess, false);
    if (right.tls()) {
      String tls = Certificates.setting(Certificates.FLEET);
      String other = Certificates.setting(Certificates.OTHER);
      var plain = new Access(right.secret(), false);
      knock(fleet, history, "a client with no TLS", plain, false);
      strangers.visit("no-tls", file -> file.replace(tls, ""), plain, false);
      strangers.visit("other-trust", file -> file.replace(tls, other), right, false);
    }
    strangers.visit(
        "other-fleet", file -> "fleet: staging\n" + file.replace(Fleet.NAME, ""), right, false);
    strangers.visit("newcomer", file -> file, right, true);
  }

  /** Tries the Redis port of every sidecar, and every HTTP port of the product. */
  static void knock(Fleet fleet, History history, String who, Access access, boolean welcome) {
    for (Server server : fleet.sidecars()) {
      boolean admitted = Client.answers(server.port(), () -> access, "INFO");
      history.admissions.add(new Admission(who, server.child().name, welcome, admitted));
    }
    for (HttpPort http : fleet.httpPorts()) {
      for (String path : List.of("/status", "/metrics")) {
        boolean admitted = !new HttpPort(http.port(), () -> access).get(path).isEmpty();
        history.admissions.add(new Admission(who, http.port() + path, welcome, admitted));
      }
    }
  }

  /** Runs one more server, which is told of the controllers, the relays and its peers. */
  private void visit(String name, UnaryOperator<String> change, Access access, boolean welcome)
      throws IOException, InterruptedException {
    Server visitor = fleet.startVisitor(name, file -> withNoStandIn(change.apply(file)), access);
    Threads.sleep(STAY_MS);
    // The members first, so that each key's home has it to give.
    fleet.servers.forEach(this::readHotKeys);
    boolean hasPolicy = readHotKeys(visitor).counter() > 0;
    HttpPort http = visitor.http();
    history.admissions.add(new Admission(name, "a policy", welcome, hasPolicy));
    boolean fed = http.meter("tailblame_feed_age_seconds", Backend.ORDERS) < 2;
    history.admissions.add(new Admission(name, "a relay's feed", welcome, fed));
    boolean pooled = http.meter("tailblame_peer_hits_total", Backend.CATALOG) > 0;
    history.admissions.add(new Admission(name, "a peer's value", welcome && fleet.pool, pooled));
    fleet.retire(visitor.child());
  }

  /**
   * A server that no relay lets in would read the feed at the database itself, which would look
   * like a relay's feed. It would also hide a relay that refuses a welcome server.
   */
  private static String withNoStandIn(String file) {
    String entry = "  - name: " + Backend.ORDERS.label + "\n";
    return file.replace(entry, entry + "    stand_ins: never\n");
  }

  private Info readHotKeys(Server server) {
    try (Client client = fleet.client(server)) {
      List<Key> page = Key.range(Backend.CATALOG, 1, PAGE_KEYS);
      history.pages.addAll(client.read(Read.PLAIN, List.of(page)));
      return client.info().orElseThrow();
    }
  }
}
