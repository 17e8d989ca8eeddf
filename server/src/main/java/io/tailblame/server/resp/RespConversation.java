package io.tailblame.server.resp;

import io.netty.buffer.ByteBuf;
import io.tailblame.server.sidecar.Connection;
import io.tailblame.server.sidecar.Conversation;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Pages;
import io.tailblame.server.sidecar.ProtocolException;
import io.tailblame.server.sidecar.Reply;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection's commands, in the Redis protocol. For its event loop only. */
public final class RespConversation implements Conversation {
  private final RequestReader request = new RequestReader();
  private final Connection connection;
  private final Pages pages;
  private final Encoder out;
  private final Session session;
  private final Commands commands;

  private RespConversation(Connection connection, MgetErrors mgetErrors, Supplier<String> info) {
    this.connection = connection;
    pages = connection.pages();
    out = new Encoder(connection.out());
    session = new Session(connection.sidecar(), request, out, mgetErrors, info);
    commands =
        new Commands(
            request, out, new KeyCommands(connection, request, out, session.departure()), session);
  }

  /**
   * Returns what speaks the Redis protocol on a connection.
   *
   * @param mgetErrors what a connection gets until it asks for something else
   * @param info gives the lines of {@code INFO}
   */
  public static Function<Connection, Conversation> protocol(
      MgetErrors mgetErrors, Supplier<String> info) {
    return connection -> new RespConversation(connection, mgetErrors, info);
  }

  @Override
  public boolean receive(Object message) {
    request.add((ByteBuf) message);
    return true;
  }

  @Override
  public boolean next() throws ProtocolException {
    return request.next(authenticated() ? Limits.REQUEST_BYTES : Limits.SMALL_REQUEST_BYTES);
  }

  @Override
  public @Nullable String nextKind() {
    return request.peek().kind();
  }

  @Override
  public void run(Reply reply) throws ProtocolException {
    commands.run(reply);
    if (!reply.looksUp()) {
      notifyBetweenPages();
    }
  }

  private void notifyBetweenPages() {
    if (!pages.inPage()) {
      session.departure().notifyIfDue(out, connection.sidecar().engine().scheduler());
    }
  }

  @Override
  public void refuse(Reply reply, Refusal why, String reason) {
    String code =
        switch (why) {
          case MALFORMED -> "ERR Protocol error: ";
          case UNAUTHENTICATED -> "NOAUTH ";
          case TOO_MANY_CLIENTS -> "ERR ";
        };
    out.error(code + reason);
  }

  @Override
  public int unstartedBytes() {
    return request.unparsedBytes();
  }

  @Override
  public int heldBytes() {
    return request.heldBytes();
  }

  @Override
  public void clear() {
    request.clear();
  }

  @Override
  public boolean authenticated() {
    return session.authenticated();
  }

  /** The rounds of one page run one at a time. */
  @Override
  public boolean mayOverlap() {
    return !pages.inPage();
  }

  @Override
  public boolean isOver() {
    return session.quitting()
        || (session.departure().wantsClose() && connection.isIdle() && !pages.inPage());
  }

  @Override
  public boolean askToLeave(boolean stopping) {
    long nowNanos = connection.sidecar().engine().scheduler().nanos();
    boolean shouldStay = session.isCustomised() || session.departure().hasJustDropped(nowNanos);
    if ((shouldStay && !stopping) || !session.departure().ask()) {
      return false;
    }
    connection.interject(this::notifyBetweenPages);
    return true;
  }
}
