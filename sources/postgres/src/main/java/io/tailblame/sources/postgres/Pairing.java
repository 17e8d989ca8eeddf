package io.tailblame.sources.postgres;

import io.tailblame.internal.position.FeedKind;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.PostgresCatalog;
import io.tailblame.sources.support.sql.PostgresReloads;
import java.time.Duration;

/**
 * What a replication feed must watch for the sake of its source.
 *
 * @param kind the feed's {@link FeedKind}
 * @param settling how long the source may take to leave an old primary
 */
record Pairing(char kind, Duration settling) {
  /** The backend's own source compares each fetch's server and session with the feed's. */
  static final Pairing OWN = new Pairing('p', Duration.ZERO);

  /** Any other source compares nothing, so the feed watches all that a change table's does. */
  static final Pairing SEPARATE = new Pairing(FeedKind.SEPARATE_REPLICATION, ChangeTable.SETTLING);

  boolean isSeparate() {
    return kind != OWN.kind;
  }

  /** Returns two columns for the epoch: the catalog's version, and the time of the last reload. */
  String columns(Watch watch) {
    String tables = SqlText.tableIds(watch.keyColumns().keySet());
    return isSeparate()
        ? "%s || %s, %s"
            .formatted(
                PostgresCatalog.version(tables),
                PostgresCatalog.surroundings(tables),
                PostgresReloads.LOADED)
        : "'', ''";
  }
}
