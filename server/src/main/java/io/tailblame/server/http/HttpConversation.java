package io.tailblame.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.tailblame.server.sidecar.Connection;
import io.tailblame.server.sidecar.Conversation;
import io.tailblame.server.sidecar.ProtocolException;
import io.tailblame.server.sidecar.Reply;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests of an HTTP/1.1 connection, which run one at a time, or the one request of an HTTP/2
 * stream. For its event loop only.
 *
 * <p>A request that is refused by its head is answered at once, and the rest of its body is read
 * and dropped. Most clients read nothing until they have sent it all.
 */
final class HttpConversation implements Conversation {
  /** About what the heap holds for a connection or stream that has no request. */
  private static final int OWN_BYTES = 2048;

  private final Connection connection;
  private final Guard guard;
  private final IntSupplier decoderBytes;
  private final ArrayDeque<Incoming> ready = new ArrayDeque<>(2);
  private @Nullable Incoming arriving;
  private int unstartedBytes;
  private boolean droppingBody;
  private @Nullable String malformed;
  private boolean leaving;

  /** A reply has told the client that the connection will close. */
  private boolean saidClose;

  /** Takes what tells how much its decoder holds. */
  HttpConversation(Connection connection, Guard guard, IntSupplier decoderBytes) {
    this.connection = connection;
    this.guard = guard;
    this.decoderBytes = decoderBytes;
  }

  /** Puts the handlers of HTTP/1.1 in a connection's pipeline, after a given one. */
  static HttpConversation after(ChannelHandlerContext context, Connection connection) {
    Guard guard = new Guard(connection.sidecar());
    RequestDecoder decoder = new RequestDecoder();
    context
        .pipeline()
        .addAfter(context.name(), null, new HttpResponseEncoder())
        .addAfter(context.name(), null, decoder)
        .addAfter(context.name(), null, new StrangerGate(connection, guard));
    return new HttpConversation(connection, guard, decoder::heldBytes);
  }

  @Override
  public boolean receive(Object message) {
    if (message instanceof HttpObject part && part.decoderResult().isFailure()) {
      malformed = String.valueOf(part.decoderResult().cause().getMessage());
      return true;
    }
    if (message instanceof HttpRequest head) {
      arriving = new Incoming(head, guard);
      unstartedBytes += arriving.heldBytes();
    }
    Incoming request = arriving;
    if (request != null && !request.isRefused() && message instanceof HttpContent part) {
      unstartedBytes -= request.heldBytes();
      request.append(part.content());
      unstartedBytes += request.heldBytes();
    }
    boolean ended = message instanceof LastHttpContent;
    droppingBody &= !ended;
    if (request == null || !(ended || request.isRefused())) {
      return owesContinue();
    }
    droppingBody = !ended;
    arriving = null;
    return ready.add(request);
  }

  @Override
  public boolean next() throws ProtocolException {
    if (ready.isEmpty() && malformed != null) {
      throw new ProtocolException(malformed);
    }
    return !ready.isEmpty() || owesContinue();
  }

  /** Leave to send a body is a reply like any other, so it follows the replies before it. */
  private boolean owesContinue() {
    return arriving != null && arriving.awaitsContinue;
  }

  @Override
  public @Nullable String nextKind() {
    try {
      return ready.isEmpty() ? null : ready.element().parse().kind();
    } catch (Problem toldInItsTurn) {
      return null;
    }
  }

  @Override
  public void run(Reply reply) {
    if (ready.isEmpty()) {
      Objects.requireNonNull(arriving).awaitsContinue = false;
      reply.sendIn(Response.CONTINUE);
      return;
    }
    Incoming request = ready.remove();
    unstartedBytes -= request.heldBytes();
    Response response = new Response(!request.old, request.wantsBody, () -> closesAfter(request));
    reply.sendIn(response);
    try {
      PageQuery query = request.parse();
      PageJson writer = new PageJson(connection.out(), query, response);
      String wrongKind = connection.pages().lookUp(query, writer, reply);
      if (wrongKind != null) {
        throw new Problem(HttpResponseStatus.BAD_REQUEST, wrongKind);
      }
    } catch (Problem problem) {
      if (problem.status.equals(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE)) {
        connection.pages().refused();
      }
      response.fail(problem, connection.out());
    }
  }

  /** Decides, as a reply leaves, whether it is the connection's last. */
  private boolean closesAfter(Incoming request) {
    saidClose |= !request.keepAlive || (leaving && unstartedBytes == 0);
    return saidClose;
  }

  @Override
  public void refuse(Reply reply, Refusal why, String reason) {
    Response response = new Response(/* mayChunk= */ false, /* hasBody= */ true, () -> true);
    reply.sendIn(response);
    response.fail(
        switch (why) {
          case MALFORMED -> Problem.badRequest(reason);
          case UNAUTHENTICATED -> new Problem(HttpResponseStatus.UNAUTHORIZED, "NOAUTH " + reason);
          case TOO_MANY_CLIENTS ->
              new Problem(HttpResponseStatus.SERVICE_UNAVAILABLE, "OVERLOADED " + reason);
        },
        connection.out());
  }

  @Override
  public int unstartedBytes() {
    return malformed == null ? unstartedBytes : unstartedBytes + 1;
  }

  @Override
  public int heldBytes() {
    return OWN_BYTES + unstartedBytes + decoderBytes.getAsInt();
  }

  @Override
  public void clear() {
    ready.clear();
    arriving = null;
    malformed = null;
    unstartedBytes = 0;
  }

  @Override
  public boolean authenticated() {
    return guard.authenticated();
  }

  @Override
  public boolean mayOverlap() {
    return false;
  }

  @Override
  public boolean isOver() {
    return saidClose && !droppingBody;
  }

  /** Its next reply will say {@code Connection: close}, after which the client sends no more. */
  @Override
  public boolean askToLeave(boolean stopping) {
    leaving = true;
    return true;
  }
}
