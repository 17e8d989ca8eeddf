package io.tailblame.audit.mixed;

import io.tailblame.audit.Child;
import io.tailblame.audit.Fleet;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Relink;
import io.tailblame.audit.Link;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Changes the secret under load, by the three steps in docs/security.md. */
final class SecretChange {
  private static final String OLD = "${AUDIT_SECRET}";
  private static final String NEW = "${AUDIT_NEW_SECRET}";

  private final Fleet fleet;
  private final History history;
  private final Striker striker;

  private SecretChange(Fleet fleet, History history, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    striker = new Striker(history, random);
  }

  static void run(Fleet fleet, History history, SplittableRandom random) throws Exception {
    var change = new SecretChange(fleet, history, random);
    change.step(1, "secret: " + OLD + "\nsecond_secret: " + NEW + "\n", true);
    fleet.giveNewSecret();
    change.step(2, "secret: " + NEW + "\nsecond_secret: " + OLD + "\n", true);
    change.step(3, "secret: " + NEW + "\n", false);
  }

  private void step(int step, String lines, boolean oldWorks) throws Exception {
    List<Child> waiting = new ArrayList<>(fleet.product());
    for (Child child : waiting) {
      Fleet.edit(child, file -> lines + file.replaceAll("(?m)^(second_)?secret: .*\n", ""));
    }
    while (!waiting.isEmpty()) {
      Child child = waiting.remove(striker.random.nextInt(waiting.size()));
      striker.end(child, "TERM", Effect.SERVER_DOWN, 0);
      watchLinks("step " + step + " at " + child.name);
    }
    Strangers.knock(fleet, history, "the new secret after step " + step, fleet.newAccess, true);
    Strangers.knock(fleet, history, "the old secret after step " + step, fleet.oldAccess, oldWorks);
  }

  /** A link that is refused is closed, and dialled again within a second. */
  private void watchLinks(String after) {
    List<Link> links = fleet.dialledLinks();
    List<Integer> closedBefore = links.stream().map(Link::closed).toList();
    Threads.sleep(PageJudge.RECOVERY_MS);
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get(i);
      history.relinks.add(
          new Relink(link.name, after, link.open(), link.closed() - closedBefore.get(i)));
    }
  }
}
