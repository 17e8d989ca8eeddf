package io.tailblame.sources.postgres;

import io.tailblame.data.Key;
import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Position;
import io.tailblame.sources.support.ServerRun;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A replication slot of ours. Its name says what it is for, so that a fetch can tell that its feed
 * follows this very server, and a restarted relay can take the slot over.
 *
 * @param backend a hash of what is watched, and as whom
 * @param session a hash of the {@link Session#view} that the proof was made in
 * @param epoch the feed's, which every relay works out for itself: a hash of the server's run, the
 *     database, the proof and that view. Its top bits name the run alone.
 * @param id tells apart the slots of several relays
 */
record Slot(int backend, int session, long epoch, int id) {
  private static final Pattern NAME =
      Pattern.compile("tailblame_([0-9a-f]{8})_([0-9a-f]{8})_([0-9a-f]{16})_([0-9a-f]{8})");
  private static final char KIND = Pairing.OWN.kind();

  /** A large transaction needs many offsets, which must all come after the commit before it. */
  static final int OFFSETS_PER_LSN = 8;

  static Slot of(String backend, String session, String run, String proof, int id) {
    long epoch = epochOf(run, hash(run + proof + session));
    return new Slot((int) hash(backend), (int) hash(session), epoch, id);
  }

  static Optional<Slot> parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new Slot(
            Integer.parseUnsignedInt(parts.group(1), 16),
            Integer.parseUnsignedInt(parts.group(2), 16),
            Long.parseUnsignedLong(parts.group(3), 16),
            Integer.parseUnsignedInt(parts.group(4), 16)));
  }

  String name() {
    return "tailblame_%08x_%08x_%016x_%08x".formatted(backend, session, epoch, id);
  }

  /** Returns whether a reader of either could go on with the other. */
  boolean sameFeed(Slot other) {
    return backend == other.backend && session == other.session && epoch == other.epoch;
  }

  Slot withId(int newId) {
    return new Slot(backend, session, epoch, newId);
  }

  /** Returns whether an epoch is one of this run of a server. */
  static boolean isOfRun(long epoch, String run) {
    return ServerRun.shared(epoch, epochOf(run, 0));
  }

  private static long epochOf(String run, long history) {
    return new ServerRun(KIND, run).position(history, 0).epoch();
  }

  /** Returns the position of a commit that ends here, which is the same for every reader. */
  Position position(Pairing pairing, long lsn) {
    return new Position(epoch, ((long) pairing.kind() << FeedKind.SHIFT) + lsn * OFFSETS_PER_LSN);
  }

  /** Returns whether a record could end just here, as one does where a relay's log begins. */
  static boolean isWholeLsn(long offset) {
    return offset % (Long.BYTES * OFFSETS_PER_LSN) == 0;
  }

  /** Returns whether the position is one of a PostgreSQL feed, and not one that an app brings. */
  static boolean issued(@Nullable Position position) {
    return position != null && FeedKind.of(position) == KIND;
  }

  /** Returns whether this slot's feed gave the position, and proved the query in this view. */
  boolean vouchesFor(Position position, String sessionView) {
    return epoch == position.epoch() && session == (int) hash(sessionView);
  }

  private static long hash(String text) {
    return Key.of(text).hash();
  }
}
