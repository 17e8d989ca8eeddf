package io.tailblame.lab.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The machines that one thread runs in each phase, and the messages that they have sent. Those sent
 * in one phase are collected in the next, so the two phases write to different boxes. Its lock
 * keeps its own thread from preparing while another has taken a phase over.
 */
final class Shard {
  final int index;
  final Agenda servers = new Agenda();
  final Agenda services = new Agenda();

  private final List<List<Task>> sentByServers = new ArrayList<>();
  private final List<List<Task>> sentByServices = new ArrayList<>();
  private final ArrayDeque<OpenPage> coming = new ArrayDeque<>();
  private List<List<Task>> outboxes = sentByServices;

  Shard(int index, int shards) {
    this.index = index;
    for (int to = 0; to < shards; to++) {
      sentByServers.add(new ArrayList<>(64));
      sentByServices.add(new ArrayList<>(64));
    }
  }

  void post(int toShard, Task task) {
    outboxes.get(toShard).add(task);
  }

  synchronized void runServers(Shard[] all, long beforeNanos) {
    for (Shard from : all) {
      collect(from.sentByServices.get(index));
    }
    outboxes = sentByServers;
    while (!coming.isEmpty() && coming.getFirst().atNanos < beforeNanos) {
      coming.removeFirst();
    }
    servers.runBefore(beforeNanos);
  }

  /** Gets a little readier for the pages to come. Returns false if there is nothing to do. */
  synchronized boolean prepare() {
    while (!coming.isEmpty() && !coming.getFirst().warm()) {
      coming.removeFirst();
    }
    return !coming.isEmpty();
  }

  synchronized void runServices(Shard[] all, long beforeNanos) {
    for (Shard from : all) {
      collect(from.sentByServers.get(index));
    }
    outboxes = sentByServices;
    services.runBefore(beforeNanos);
  }

  private void collect(List<Task> box) {
    if (box.isEmpty()) {
      return;
    }
    for (int i = 0; i < box.size(); i++) {
      Task task = box.get(i);
      task.host.agenda.add(task);
      if (task instanceof OpenPage page) {
        coming.add(page);
      }
    }
    box.clear();
  }
}
