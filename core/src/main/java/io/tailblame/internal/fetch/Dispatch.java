package io.tailblame.internal.fetch;

import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.time.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Work that was decided under a lock and must be done outside it. It also does the batching: one
 * fetch for each backend. One thread fills it and runs it, and may add to it while it runs.
 */
public final class Dispatch {
  private record Group(Fetcher fetcher, List<Flight> flights) {}

  private final List<Group> groups = new ArrayList<>();
  private final List<Runnable> callbacks = new ArrayList<>();
  private int groupsSent;
  private boolean running;

  /** Lets a step fill a new dispatch, and then runs that, even if the step has failed part way. */
  public static void after(Consumer<Dispatch> step) {
    Dispatch dispatch = new Dispatch();
    try {
      step.accept(dispatch);
    } finally {
      dispatch.run();
    }
  }

  /** Has the fetcher send what it can. Returns where to list the flights that were just queued. */
  List<Flight> sendFrom(Fetcher fetcher) {
    for (int i = groups.size() - 1; i >= groupsSent; i--) {
      if (groups.get(i).fetcher() == fetcher) {
        return groups.get(i).flights();
      }
    }
    Group group = new Group(fetcher, new ArrayList<>(2));
    groups.add(group);
    return group.flights();
  }

  public void answer(Waiter waiter, Evidenced answer, long backendNanos) {
    later(() -> waiter.answer(answer, backendNanos));
  }

  public void fail(Waiter waiter, Failure failure) {
    later(() -> waiter.fail(failure));
  }

  public void later(Runnable callback) {
    callbacks.add(callback);
  }

  /** Does the work, unless a caller further up the stack is doing it already. */
  public void run() {
    if (running) {
      return;
    }
    running = true;
    do {
      // A source that answers at once adds groups, which go after its values are handed over.
      for (int end = groups.size(); groupsSent < end; ) {
        Group group = groups.get(groupsSent++);
        Tasks.runLogged(() -> group.fetcher().send(group.flights(), this));
      }
      for (int i = 0; i < callbacks.size(); i++) {
        Tasks.runLogged(callbacks.get(i));
      }
      callbacks.clear();
    } while (groupsSent < groups.size());
    running = false;
  }
}
