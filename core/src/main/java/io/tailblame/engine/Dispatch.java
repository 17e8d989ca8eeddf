package io.tailblame.engine;

import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.time.Tasks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Work that was decided under a lock and must be done outside it. It also does the batching: one
 * fetch for each backend and one ask for each peer. One thread fills it and runs it, and may add to
 * it while it runs.
 */
final class Dispatch {

  /** Flights bound for one place: a peer or, if that is null, their backend. */
  private record Group(@Nullable Peer peer, List<Flight> flights) {}

  private final List<Group> groups = new ArrayList<>(0);
  private final List<Runnable> callbacks = new ArrayList<>(0);
  private int groupsSent;
  private boolean running;

  void fetch(Flight flight) {
    for (int i = groups.size() - 1; i >= groupsSent; i--) {
      Group group = groups.get(i);
      if (group.peer() == null && group.flights().get(0).backend == flight.backend) {
        group.flights().add(flight);
        return;
      }
    }
    startGroup(null, flight);
  }

  void ask(Peer peer, Flight flight) {
    for (int i = groups.size() - 1; i >= groupsSent; i--) {
      Group group = groups.get(i);
      if (group.peer() == peer && group.flights().size() < PeerMessage.MAX_KEYS) {
        group.flights().add(flight);
        return;
      }
    }
    startGroup(peer, flight);
  }

  private void startGroup(@Nullable Peer peer, Flight first) {
    List<Flight> flights = new ArrayList<>(4);
    flights.add(first);
    groups.add(new Group(peer, flights));
  }

  void answer(Waiter waiter, Evidenced answer, boolean onPeer) {
    later(() -> waiter.answer(answer, onPeer));
  }

  void fail(Waiter waiter, LookupException failure) {
    later(() -> waiter.fail(failure));
  }

  void later(Runnable callback) {
    callbacks.add(callback);
  }

  /** Does the work, unless a caller further up the stack is doing it already. */
  void run() {
    if (running) {
      return;
    }
    running = true;
    do {
      // A source that answers at once adds groups, which go after its values are handed over.
      for (int end = groups.size(); groupsSent < end; ) {
        send(groups.get(groupsSent++));
      }
      for (int i = 0; i < callbacks.size(); i++) {
        Tasks.runLogged(callbacks.get(i));
      }
      callbacks.clear();
    } while (groupsSent < groups.size());
  }

  private void send(Group group) {
    if (group.peer() != null) {
      group.peer().asker.ask(group.peer(), group.flights());
    } else if (group.flights().get(0).backend.flights.admit(group.flights(), this)) {
      SourceBatch.send(group.flights(), this);
    }
  }
}
