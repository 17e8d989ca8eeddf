package io.tailblame.lab.sim;

import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.WriteGenerator;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.Arrays;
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
  private int inStep;
  private long[] stepWriteNanos = new long[16];

  SimWrites(World world, int backend) {
    versions = new Versions(world.checker, backend, world.scenario.backends().get(backend));
    generator = new WriteGenerator(world.scenario, world.timeline, backend);
    next = generator.next();
  }

  /** Makes the writes of the step that ends at this time. No server may be running. */
  void makeBefore(long endNanos) {
    beforeStep += inStep;
    inStep = 0;
    for (; next != null && next.atNanos() < endNanos; next = generator.next()) {
      if (inStep == stepWriteNanos.length) {
        stepWriteNanos = Arrays.copyOf(stepWriteNanos, 2 * inStep);
      }
      stepWriteNanos[inStep++] = next.atNanos();
      versions.written(next.id(), Math.addExact(beforeStep, inStep), next.atNanos());
      log.append(Keyspace.key(next.id()));
    }
  }

  /** Returns how many writes there had been at a time in this step. */
  int versionAt(long nanos) {
    int found = Arrays.binarySearch(stepWriteNanos, 0, inStep, nanos);
    int count = found < 0 ? -found - 1 : found;
    while (count < inStep && stepWriteNanos[count] == nanos) {
      count++;
    }
    return beforeStep + count;
  }

  /** Returns what the feed would answer at a time in this step. */
  Changes feedAt(long nanos, @Nullable Position since) {
    Changes ahead = log.read(since);
    Position head = new Position(EPOCH, versionAt(nanos));
    Position from = ahead.from();
    if (head.covers(ahead.to())) {
      return ahead;
    }
    return from == null
        ? Changes.startAt(head)
        : new Changes(
            from, head, ahead.keys().subList(0, (int) (head.offset() - from.offset())), 0, false);
  }
}
