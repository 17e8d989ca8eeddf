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
 * <p>While the socket's replies take much memory, its further streams wait to start. They then
 * start in order, since a client may read them in order. The limit is high, since a client may also
 * read no body until it has every head.
 */
final class Streams {
  private final long mostReplyBytes;
  private final Set<Stream> open = new HashSet<>();
  private final NavigableSet<Stream> heldBack =
      new TreeSet<>(Comparator.comparingLong(it -> it.id));
  private long lastId;
  private long allReplyBytes;

  Streams(Limits limits) {
    mostReplyBytes = limits.heldBytes() / 3 * 2;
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
    return allReplyBytes < mostReplyBytes;
  }

  /** One stream's place among them. */
  final class Stream {
    private final long id = ++lastId;
    private final Connection connection;
    private long replyBytes;

    private Stream(Connection connection) {
      this.connection = connection;
    }

    boolean mayStart() {
      return hasRoom() && (heldBack.isEmpty() || id <= heldBack.first().id);
    }

    /**
     * Notes what its reply holds, and gives the next stream its turn if there is room.
     *
     * @param unstarted whether it has a request to start
     */
    void update(long bytes, boolean unstarted) {
      allReplyBytes += bytes - replyBytes;
      replyBytes = bytes;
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
      update(0, /* unstarted= */ false);
    }
  }
}
