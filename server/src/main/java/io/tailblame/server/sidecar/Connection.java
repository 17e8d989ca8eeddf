package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.tailblame.server.sidecar.Conversation.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's requests, whose replies go in order: a socket, or one stream of a socket that has
 * many. Its state belongs to its event loop; {@link #heldBytes}, {@link #evict} and {@link #drain}
 * are for any thread.
 *
 * <p>Everything that can happen to it (input, an answered page, a finished write) leads to {@link
 * #pump}, which sends what is ready and, if there are requests to start and the {@link Outbox} has
 * room, joins the loop's {@link AdmissionQueue}. When there is no room it stops reading, and TCP
 * pushes back on the client.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in onClosed.
public final class Connection extends ChannelInboundHandlerAdapter
    implements AdmissionQueue.Member {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** Closing with input unread resets the connection, and the client may lose our last words. */
  private static final long LINGER_MILLIS = 200;

  /** How long a refusal or a stop waits for a client's first bytes, which tell its protocol. */
  private static final Duration FIRST_BYTES = Duration.ofMillis(100);

  private final Sidecar sidecar;
  private final Channel channel;
  private final boolean stream;
  private final EventLoop ownLoop;
  private final Account account;
  private final Arrivals arrivals;
  private final ReplyBuffer out;
  private final Outbox outbox;
  private final Sender sender;
  private final Pages pages;

  private Conversation conversation;
  private AdmissionQueue queue;

  /** It is on its way to another event loop, and starts nothing until it is there. */
  private boolean moving;

  /** Its pages overlap. It may never again have none in progress, and be free to move. */
  private boolean overlaps;

  /** Every request that has arrived whole has been started. */
  private boolean starved = true;

  private boolean queued;

  /** Requests are waiting for their own connection, which is no fault of the server's. */
  private boolean blocked;

  /** No more input will be taken; what has been taken is still answered. */
  private boolean ending;

  private boolean admitted;
  private boolean refusing;
  private boolean halfClosed;
  private boolean closed;
  private int tasksUnderWay;

  /** It is being closed without a word, so its replies take no more values. */
  private volatile boolean dropped;

  private Connection(
      Sidecar sidecar,
      Channel channel,
      boolean stream,
      Function<Connection, Conversation> protocol) {
    this.sidecar = sidecar;
    this.channel = channel;
    this.stream = stream;
    this.overlaps = stream;
    this.ownLoop = channel.eventLoop();
    this.queue = sidecar.queueOf(ownLoop);
    this.account = new Account(sidecar.clients());
    this.arrivals = new Arrivals(sidecar, stream ? channel.parent() : channel, stream);
    this.out = new ReplyBuffer(channel.alloc(), this::willHold);
    this.outbox = new Outbox(channel, sidecar, out);
    this.sender = new Sender(this, outbox);
    this.pages = new Pages(sidecar, out);
    this.conversation = protocol.apply(this);
  }

  /** Serves a socket that has just been accepted. */
  public static void serve(
      Sidecar sidecar, Channel socket, Function<Connection, Conversation> protocol) {
    socket.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    new Connection(sidecar, socket, false, protocol).start();
  }

  /** Serves one stream of this connection's socket. */
  public void serveStream(Channel child, Function<Connection, Conversation> protocol) {
    new Connection(sidecar, child, true, protocol).start();
  }

  private void start() {
    channel.pipeline().addLast(this);
    admitted = sidecar.clients().admit(this);
    // Netty tells no handler of a channel that closes between two loops.
    channel.closeFuture().addListener(done -> onLoop(this::onClosed));
    if (channel.pipeline().get(SslHandler.class) == null) {
      begin();
    }
  }

  /** Runs once the client can be spoken to, which is after any TLS handshake. */
  private void begin() {
    if (!admitted) {
      after(FIRST_BYTES, this::turnAway);
    } else if (!stream) {
      if (!conversation.authenticated()) {
        after(sidecar.limits().patience(), this::dropIfUnauthenticated);
      }
      after(sidecar.balancing().drawAge(sidecar.clients().connections()), this::retire);
      if (sidecar.isDraining()) {
        drain();
      }
    }
  }

  public Sidecar sidecar() {
    return sidecar;
  }

  public Channel channel() {
    return channel;
  }

  public ReplyBuffer out() {
    return out;
  }

  public Pages pages() {
    return pages;
  }

  /** Returns false if it is over the limit on connections, and is about to be refused. */
  public boolean isAdmitted() {
    return admitted;
  }

  /** Changes its protocol, before it has been given any input. */
  public void switchTo(Conversation other) {
    conversation = other;
  }

  /** Keeps it on its own event loop, as its streams must be. */
  public void stayOnLoop() {
    overlaps = true;
  }

  /** Queues what a task writes, after the replies so far. No reply may be a waiting stream. */
  public void interject(Runnable write) {
    write.run();
    outbox.add(new Reply(this));
  }

  /** Returns whether it has answered every request that has begun to arrive. */
  public boolean isIdle() {
    return outbox.isEmpty() && conversation.unstartedBytes() == 0;
  }

  boolean isStream() {
    return stream;
  }

  boolean isClosed() {
    return closed;
  }

  long heldBytes() {
    return account.heldBytes();
  }

  void charge(long deltaBytes) {
    account.charge(deltaBytes);
  }

  /** It acts at once if it can, or the rest of the loop's turn would pile up more. */
  void evict() {
    dropped = true;
    if (channel.eventLoop().inEventLoop()) {
      drop("it held the most memory when clients held too much");
    } else {
      onLoop(this::evict);
    }
  }

  /** A client that has yet to speak may have a request on its way, and is given a moment. */
  void drain() {
    onLoop(
        () -> {
          if (arrivals.hasRead()) {
            guarded(this::leave);
          } else {
            after(FIRST_BYTES, this::leave);
          }
        });
  }

  /** A client that can be asked to leave is served until it has, or until the time is up. */
  private void leave() {
    if (!ending && conversation.askToLeave(true)) {
      after(sidecar.leftToFetch(), this::end);
      pump();
    } else {
      end();
    }
  }

  private void retire() {
    if (!ending && conversation.askToLeave(false)) {
      pump();
    }
  }

  /** Runs a task on the connection's loop, following it if it moves meanwhile. */
  private void onLoop(Runnable task) {
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.eventLoop().inEventLoop()) {
                task.run();
              } else {
                onLoop(task);
              }
            });
  }

  /** Runs a task later, unless the connection has closed by then. */
  private void after(Duration delay, Runnable task) {
    Runnable due = () -> onLoop(() -> guarded(task));
    Future<?> timer = channel.eventLoop().schedule(due, delay.toNanos(), NANOSECONDS);
    channel.closeFuture().addListener(done -> timer.cancel(false));
  }

  @Override
  public void channelRegistered(ChannelHandlerContext unused) {
    queue = sidecar.queueOf(channel.eventLoop());
    moving = false;
    if (halfClosed) {
      HalfClose.keepWritable(channel); // A move clears the socket's flags.
    }
    guarded(this::pump);
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    try {
      if (admitted && !ending && conversation.receive(message)) {
        starved = false;
        arrivals.read(queue);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
    guarded(admitted ? this::pump : this::turnAway);
  }

  @Override
  public void takeTurn() {
    queued = false;
    sidecar.placement().waited(sidecar.now() - queue.joinedNanos());
    guarded(this::startRequests);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext unused, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      halfClosed = true;
      HalfClose.keepWritable(channel);
      inputEnded();
    } else if (event instanceof SslCloseCompletionEvent goodbye && goodbye.isSuccess()) {
      inputEnded();
    } else if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      begin();
    }
  }

  /** A client that gives up looks like one that only half closes, and is far more common. */
  private void inputEnded() {
    outbox.countWaitingAsFailed();
    guarded(admitted ? this::end : this::turnAway);
  }

  private void onClosed() {
    closed = true;
    ending = true;
    sidecar.clients().remove(this);
    if (!outbox.anyWaiting()) {
      pages.end(0);
    }
    release();
  }

  private void release() {
    sender.stopTimer();
    outbox.discard();
    conversation.clear();
    out.rest();
    account.setBuffered(0);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext unused, Throwable failure) {
    fail(failure);
  }

  private void fail(Throwable failure) {
    if (failure instanceof IOException || failure instanceof DecoderException) {
      LOG.debug("Client {} failed: {}", channel.remoteAddress(), failure.getClass());
    } else {
      LOG.error("Closing client {} after a fault", channel.remoteAddress(), failure);
    }
    close();
  }

  /** Hears, on any thread, that all that a reply waits for has ended. */
  void answered(Reply reply) {
    channel.eventLoop().execute(() -> fill(reply));
  }

  /** Hears, on any thread, that a streamed reply has more to send. */
  void progressed(Reply reply) {
    onLoop(
        () -> {
          if (!closed && reply.waiting()) {
            guarded(
                () -> {
                  outbox.addPieceOf(reply);
                  pump();
                });
          }
        });
  }

  private void fill(Reply reply) {
    if (closed) {
      reply.finish();
      pages.end(0);
      return;
    }
    guarded(
        () -> {
          outbox.fill(reply);
          pump();
        });
  }

  private void end() {
    ending = true;
    pump();
  }

  /** Gives a task the treatment that Netty gives a handler: a fault ends this connection alone. */
  void guarded(Runnable task) {
    tasksUnderWay++;
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    } finally {
      tasksUnderWay--;
    }
    releaseIfDropped();
  }

  /**
   * Netty says that it has closed only after the turn, by when others may have taken as much again.
   */
  private void releaseIfDropped() {
    if (dropped && closed && tasksUnderWay == 0) {
      release();
    }
  }

  void pump() {
    if (closed) {
      return;
    }
    sender.sendWhatIsReady();
    endIfOver();
    moveIfMisplaced();
    if (!starved && !queued && !moving) {
      if (blocked) {
        arrivals.restart();
      }
      blocked = !mayStart();
      if (!blocked) {
        queued = true;
        queue.join(this, queue.hasBacklog() ? pages.nextRank(conversation::nextKind) : 0);
      }
    }
    out.rest();
    account.setBuffered(conversation.heldBytes() + outbox.heldBytes());
    boolean idle = starved && !sender.isSuspended();
    boolean read = ending || idle || conversation.unstartedBytes() < READ_AHEAD_BYTES;
    if (read != channel.config().isAutoRead()) {
      channel.config().setAutoRead(read);
    }
    if (ending && idle && outbox.isEmpty()) {
      closed = true;
      channel.eventLoop().schedule(this::close, refusing ? LINGER_MILLIS : 0, MILLISECONDS);
    }
  }

  private void endIfOver() {
    if (conversation.isOver()) {
      ending = true;
      starved = true;
      conversation.clear();
    }
  }

  /** It moves only while nothing of its own is with its loop: no turn, page, write or timer. */
  private void moveIfMisplaced() {
    EventLoop target = overlaps ? ownLoop : sidecar.placement().loopFor(ownLoop);
    if (target.inEventLoop() || moving || queued || sender.isSuspended() || ending) {
      return;
    }
    if (outbox.isEmpty() && conversation.authenticated()) {
      moving = true;
      channel
          .deregister()
          .addListener(
              done -> {
                if (!closed && channel.isOpen()) {
                  target.register(channel);
                }
              });
    }
  }

  private boolean mayStart() {
    return !closed
        && !sender.isSuspended()
        && outbox.hasRoom()
        && (conversation.mayOverlap() || !outbox.anyWaiting());
  }

  private void startRequests() {
    for (boolean first = true;
        !starved && mayStart() && (first || queue.hasTime());
        first = false) {
      long joinedNanos = first ? queue.joinedNanos() : Long.MAX_VALUE;
      pages.admit(
          queue,
          Math.min(joinedNanos, arrivals.readyNanos()),
          Math.min(joinedNanos, arrivals.deadlinesFromNanos()));
      try {
        starved = !startRequest() || conversation.unstartedBytes() == 0;
      } catch (ProtocolException e) {
        sidecar.clients().dropped.increment();
        refuse(Refusal.MALFORMED, String.valueOf(e.getMessage()));
      }
      endIfOver();
      if (conversation.unstartedBytes() == 0) {
        conversation.clear();
      }
    }
    pump();
  }

  /** Returns false if the next request has not all arrived. */
  private boolean startRequest() throws ProtocolException {
    if (!conversation.next()) {
      return false;
    }
    overlaps |= outbox.anyWaiting();
    Reply reply = new Reply(this);
    try {
      conversation.run(reply);
      queue.started(reply.waiting() && reply.lookups != null);
    } finally {
      outbox.add(reply);
    }
    return true;
  }

  private void refuse(Refusal why, String reason) {
    Reply reply = new Reply(this);
    conversation.refuse(reply, why, reason);
    outbox.add(reply);
    conversation.clear();
    ending = true;
    refusing = true;
  }

  private void turnAway() {
    if (!ending) {
      refuse(Refusal.TOO_MANY_CLIENTS, "max number of clients reached");
    }
    pump();
  }

  private void dropIfUnauthenticated() {
    if (!ending && !conversation.authenticated()) {
      refuse(Refusal.UNAUTHENTICATED, "Authentication required, and none came in time.");
      pump();
    }
  }

  /** Closes without a word, since the client is in the middle of a reply or a request. */
  void drop(String reason) {
    if (!closed) {
      sidecar.clients().dropped.increment();
      LOG.warn(
          "Closed {}client {}: {}", stream ? "a stream of " : "", channel.remoteAddress(), reason);
      closed = true;
      ending = true;
      // A socket closes from below TLS, which would first encrypt all that is unsent.
      (stream ? channel : channel.pipeline().firstContext()).close();
      dropped = true;
      releaseIfDropped();
    }
  }

  void close() {
    closed = true;
    ending = true;
    channel.close();
  }

  /** Charges a reply as it grows, so that room is made for it first. */
  private void willHold(long bytes) {
    account.addBuffered(bytes);
    if (heldBytes() > Limits.PIPELINE_BYTES && sidecar.clients().farOverLimit()) {
      drop("its replies were large when clients held too much");
    }
    if (dropped) {
      out.setRoom(0);
    }
  }
}
