package io.tailblame.server.status;

import io.tailblame.disk.DiskUsage;
import io.tailblame.server.config.Units;
import java.util.Locale;

/**
 * A server's second tier, with the figures of {@link DiskUsage}.
 *
 * @param health {@code working}, {@code slow} or {@code failing}
 * @param origin {@code recovered}, {@code new}, {@code foreign} or {@code damaged}
 */
public record DiskStatus(
    String health,
    String origin,
    long sizeBytes,
    long heldBytes,
    long values,
    long indexBytes,
    long reads,
    long failedReads,
    long writtenBytes,
    long declinedBytes,
    long carriedBytes,
    long discards) {
  static DiskStatus of(DiskUsage usage) {
    return new DiskStatus(
        label(usage.health()),
        label(usage.origin()),
        usage.sizeBytes(),
        usage.heldBytes(),
        usage.values(),
        usage.indexBytes(),
        usage.reads(),
        usage.failedReads(),
        usage.writtenBytes(),
        usage.declinedBytes(),
        usage.carriedBytes(),
        usage.discards());
  }

  private static String label(Enum<?> state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  void register(Meters meters) {
    meters
        .gauge("tailblame.disk.working", health.equals(label(DiskUsage.Health.WORKING)) ? 1 : 0)
        .gauge("tailblame.disk.size.bytes", sizeBytes)
        .gauge("tailblame.disk.held.bytes", heldBytes)
        .gauge("tailblame.disk.values", values)
        .gauge("tailblame.disk.index.bytes", indexBytes)
        .counter("tailblame.disk.reads", reads)
        .counter("tailblame.disk.failed.reads", failedReads)
        .counter("tailblame.disk.written.bytes", writtenBytes)
        .counter("tailblame.disk.declined.bytes", declinedBytes)
        .counter("tailblame.disk.carried.bytes", carriedBytes)
        .counter("tailblame.disk.discards", discards);
  }

  /** Returns a line of {@code INFO}. */
  String info() {
    return "disk:health=%s,origin=%s,size_bytes=%s,held_bytes=%s,values=%s,reads=%s,failed_reads=%s,written_bytes=%s\r\n"
        .formatted(health, origin, sizeBytes, heldBytes, values, reads, failedReads, writtenBytes);
  }

  String describe() {
    return "disk: %s, %s at the start; %s values in %s of %s; %s reads, %s failed; %s written"
        .formatted(
            health,
            origin,
            Text.count(values),
            Units.formatSize(heldBytes),
            Units.formatSize(sizeBytes),
            Text.count(reads),
            Text.count(failedReads),
            Units.formatSize(writtenBytes));
  }
}
