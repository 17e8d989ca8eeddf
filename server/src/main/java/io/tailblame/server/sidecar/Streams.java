package io.tailblame.server.sidecar;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The open streams of one socket. For its event loop only.
 *
 * <p>While the socket's replies are not being read, or take much memory, its further streams wait
 * to start, as the commands of a pipeline do. They then start in order, since a client may read
 * them in order.
 */
final class Streams {
  /** One large reply that is left unread should not hold up all the others. */
  private static final long MOST_UNSENT_OF_ONE = Limits.PIPELINE_BYTES / 4;

  private final long mostReplyBytes;
  private final Set<Stream> open = new HashSet<>();
  private final NavigableSet<Stream> heldBack =
      new TreeSet<>(Comparator.comparingLong(it -> it.id));
  private long lastId;
  private long allReplyBytes;
  private long allUnsentBytes;

  Streams(Limits limits) {
    mostReplyBytes = limits.heldBytes() / 3;
  }

  Stream open(Connection connection) {
    Stream stream = new Stream(connection);
    open.add(stream);
    return stream;
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  List<Connection> connections() {
    return open.stream().map(each -> each.connection).toList();
  }

  private boolean hasRoom() {
    return allUnsentBytes < Limits.PIPELINE_BYTES && allReplyBytes < mostReplyBytes;
  }

  /** One stream's place among them. */
  final class Stream {
    private final long id = ++lastId;
    private final Connection connection;
    private long replyBytes;
    private long unsentBytes;

    private Stream(Connection connection) {
      this.connection = connection;
    }

    boolean mayStart() {
      return hasRoom() && (heldBack.isEmpty() || id <= heldBack.first().id);
    }

    /**
     * Notes what its reply holds, and gives the next stream its turn if there is room.
     *
     * @param sending whether the reply waits only to be sent
     * @param unstarted whether it has a request to start
     */
    void update(long bytes, boolean sending, boolean unstarted) {
      long unsent = sending ? Math.min(bytes, MOST_UNSENT_OF_ONE) : 0;
      allReplyBytes += bytes - replyBytes;
      allUnsentBytes += unsent - unsentBytes;
      replyBytes = bytes;
      unsentBytes = unsent;
      if (!unstarted) {
        heldBack.remove(this);
      } else if (!mayStart()) {
        heldBack.add(this);
      }
      if (hasRoom() && !heldBack.isEmpty()) {
        heldBack.first().connection.queueUp();
      }
    }

    void close() {
      open.remove(this);
      update(0, /* sending= */ false, /* unstarted= */ false);
    }
  }
}
