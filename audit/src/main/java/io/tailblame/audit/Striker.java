package io.tailblame.audit;

import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.Threads.Task;
import java.util.List;
import java.util.SplittableRandom;

/** Begins a fault, holds it, undoes it and records it. Only one thread may make its draws. */
public final class Striker {
  public final SplittableRandom random;
  private final History history;

  public Striker(History history, SplittableRandom random) {
    this.history = history;
    this.random = random;
  }

  public void end(Child child, String signal, Effect effect, double millis) throws Exception {
    hold(child.name, signal, effect, millis, () -> child.end(signal), child::restart);
  }

  public void pause(Child child, Effect effect, double millis) throws Exception {
    Task resume =
        () -> {
          child.signal("CONT");
          child.awaitAnswer();
        };
    hold(child.name, "STOP", effect, millis, () -> child.signal("STOP"), resume);
  }

  public void cut(String name, String from, List<Link> links, Effect effect, double millis)
      throws Exception {
    String what = pick(List.of("requests", "replies", "both"));
    whileCut(name, from, links, what, effect, () -> Threads.sleep(millis));
  }

  /** {@code what} is held up: "requests", "replies" or "both". */
  public void whileCut(
      String name, String from, List<Link> links, String what, Effect effect, Task meanwhile)
      throws Exception {
    var cut = new Link.Cut(!what.equals("replies"), !what.equals("requests"));
    Task begin =
        () -> {
          links.forEach(link -> link.cut(cut));
          meanwhile.run();
        };
    Task heal = () -> links.forEach(link -> link.heal(cut));
    hold(name, "cut from " + from + " (" + what + ")", effect, 0, begin, heal);
  }

  public void hold(String target, String what, Effect effect, double millis, Task begin, Task undo)
      throws Exception {
    double from = History.now();
    begin.run();
    Threads.sleep(millis);
    undo.run();
    history.faults.add(new Fault(target, what, effect, from, History.now()));
  }

  /** Records a fault that lasts as long as the task. */
  public void during(String target, String what, Effect effect, Task task) throws Exception {
    hold(target, what, effect, 0, task, () -> {});
  }

  /** Half are shorter than the 2 s lease, and half longer. */
  public double length() {
    return random.nextBoolean() ? random.nextDouble(100, 2000) : random.nextDouble(2000, 6000);
  }

  public void rest(int minSeconds, int maxSeconds) {
    Threads.sleep(1000 * random.nextDouble(minSeconds, maxSeconds));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
