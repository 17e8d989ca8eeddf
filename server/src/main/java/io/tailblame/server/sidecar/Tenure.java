package io.tailblame.server.sidecar;

import io.tailblame.server.sidecar.Conversation.Refusal;
import java.time.Duration;

/**
 * Decides whether one client may stay, and for how long: it may be over the limit on connections,
 * slow or unable to authenticate, due to move to another server, or here when this server stops.
 * For its event loop only.
 */
final class Tenure {
  /** How long a refusal or a stop waits for a client's first bytes, which tell its protocol. */
  private static final Duration FIRST_BYTES = Duration.ofMillis(100);

  private static final Duration NEXT_READ = Duration.ofMillis(5);

  private final Connection connection;
  private final Sidecar sidecar;
  private boolean admitted;
  private int strangerRequests;

  Tenure(Connection connection) {
    this.connection = connection;
    this.sidecar = connection.sidecar();
  }

  void apply() {
    admitted =
        connection.isStream()
            || sidecar.clients().admit(connection, connection.conversation().authenticated());
  }

  boolean isAdmitted() {
    return admitted;
  }

  /** Runs once the client can be spoken to, which is after any TLS handshake. */
  void begin() {
    if (!admitted) {
      connection.after(FIRST_BYTES, this::turnAway);
    } else if (!connection.isStream()) {
      if (!connection.conversation().authenticated()) {
        connection.after(
            sidecar.limits().patience(),
            () -> {
              refuseIfStranger("none came in time");
              connection.pump();
            });
      }
      retireLater();
      if (sidecar.isDraining()) {
        connection.drain();
      }
    }
  }

  /** A client that has yet to speak may have a request on its way, and is given a moment. */
  void drain(boolean hasSpoken) {
    if (hasSpoken) {
      connection.guarded(this::leave);
    } else {
      connection.after(FIRST_BYTES, this::leave);
    }
  }

  /** A client that can be asked to leave is served until it has, or until the time is up. */
  private void leave() {
    connection.after(sidecar.leftToFetch(), connection::end);
    if (!connection.isEnding() && connection.conversation().askToLeave(true)) {
      connection.pump();
    } else {
      endOnceRead();
    }
  }

  /**
   * Requests may lie unread in the socket, because the loop was held up or the client is far ahead.
   * A loop reads its sockets before it runs a timer, unless the connection has had enough.
   */
  private void endOnceRead() {
    boolean wasReading = connection.channel().config().isAutoRead();
    connection.after(
        NEXT_READ,
        () -> {
          if (wasReading && connection.channel().config().isAutoRead()) {
            connection.end();
          } else {
            endOnceRead();
          }
        });
  }

  private void retireLater() {
    connection.after(sidecar.balancing().drawAge(sidecar.clients().connections()), this::retire);
  }

  /** A client that cannot leave now is asked again. */
  private void retire() {
    if (!connection.isEnding()) {
      retireLater();
      if (connection.conversation().askToLeave(false)) {
        connection.pump();
      }
    }
  }

  void turnAway() {
    if (!connection.isEnding()) {
      connection.refuse(Refusal.TOO_MANY_CLIENTS, "max number of clients reached");
    }
    connection.pump();
  }

  /** Counts a request, or a stream, if the client has yet to give the secret. */
  void countRequest() {
    if (!connection.conversation().authenticated()
        && ++strangerRequests > Limits.STRANGER_REQUESTS) {
      refuseIfStranger("none came in " + Limits.STRANGER_REQUESTS + " requests");
    }
  }

  void refuseIfStranger(String reason) {
    if (!connection.isEnding() && !connection.conversation().authenticated()) {
      connection.refuse(Refusal.UNAUTHENTICATED, "Authentication required, and " + reason + ".");
    }
  }
}
