package io.tailblame.lab.sim;

import io.tailblame.data.Key;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.WriteGenerator;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One backend's writes and its feed. They are made a step ahead, and each reader is shown only
 * those before its own time. The count of writes is both the version and the feed's offset.
 */
final class SimWrites {
  private static final long LOG_BYTES = 16 << 20;
  private static final long EPOCH = 1;

  final Versions versions;

  private final WriteGenerator generator;
  private final ChangeLog log = ChangeLog.origin(EPOCH, LOG_BYTES);
  private WriteGenerator.@Nullable Write next;
  private int beforeStep;
  private final List<Key> stepKeys = new ArrayList<>();
  private long[] stepWriteNanos = new long[16];

  SimWrites(World world, int backend) {
    versions = new Versions(world.checker, backend, world.scenario.backends().get(backend));
    generator = new WriteGenerator(world.scenario, world.timeline, backend);
    next = generator.next();
  }

  /** Makes the writes of the step that ends at this time. No server may be running. */
  void makeBefore(long endNanos) {
    stepKeys.forEach(log::appendCommitted);
    beforeStep += stepKeys.size();
    stepKeys.clear();
    for (; next != null && next.atNanos() < endNanos; next = generator.next()) {
      if (stepKeys.size() == stepWriteNanos.length) {
        stepWriteNanos = Arrays.copyOf(stepWriteNanos, 2 * stepKeys.size());
      }
      stepWriteNanos[stepKeys.size()] = next.atNanos();
      stepKeys.add(Keyspace.key(next.id()));
      versions.written(next.id(), Math.addExact(beforeStep, stepKeys.size()), next.atNanos());
    }
  }

  /** Returns how many writes there had been at a time in this step. */
  int versionAt(long nanos) {
    int found = Arrays.binarySearch(stepWriteNanos, 0, stepKeys.size(), nanos);
    int count = found < 0 ? -found - 1 : found;
    while (count < stepKeys.size() && stepWriteNanos[count] == nanos) {
      count++;
    }
    return beforeStep + count;
  }

  /** Returns what the feed would answer at a time in this step. */
  Changes feedAt(long nanos, @Nullable Position since) {
    Position head = new Position(EPOCH, versionAt(nanos));
    if (since == null) {
      return Changes.startAt(head);
    }
    List<Key> keys = new ArrayList<>();
    if (since.offset() < beforeStep) {
      Changes logged = log.read(since);
      if (logged.from() == null || logged.more()) {
        return logged.more() ? logged : Changes.startAt(head);
      }
      keys.addAll(logged.keys());
    }
    int first = (int) Math.max(0, since.offset() - beforeStep);
    keys.addAll(stepKeys.subList(first, (int) head.offset() - beforeStep));
    return new Changes(since, head, keys, 0, false);
  }
}
