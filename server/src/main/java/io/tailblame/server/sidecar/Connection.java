package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import io.tailblame.server.sidecar.Conversation.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's requests, whose replies go in order: a socket, or one stream of a socket that has
 * many. Its state belongs to its event loop; {@link #heldBytes}, {@link #evict} and {@link #drain}
 * are for any thread.
 *
 * <p>Everything that can happen to it (input, an answered page, a finished write) leads to {@link
 * #pump}. The {@link Sender} then sends what is ready, and the {@link Starter} queues up to start
 * more. When the {@link Outbox} has no room it stops reading, and TCP pushes back on the client.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in onClosed.
public final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** Closing with input unread resets the connection, and the client may lose our last words. */
  private static final long LINGER_MILLIS = 200;

  private final Sidecar sidecar;
  private final Channel channel;

  /** The connection that has the socket, which is this one unless it is a stream. */
  private final Connection socket;

  private final Streams streams;
  private final Streams.@Nullable Stream stream;
  private final @Nullable TlsGoodbye goodbye;
  private final Account account;
  private final ReplyBuffer out;
  private final Outbox outbox;
  private final Pages pages;
  private final Loop loop;
  private final Sender sender;
  private final Starter starter;
  private final Tenure tenure;
  private final Runnable pump = this::pump;
  private final Runnable settle = this::settle;
  private Conversation conversation;

  /** No more input will be taken; what has been taken is still answered. */
  private boolean ending;

  private boolean refusing;
  private boolean closed;
  private int tasksUnderWay;

  /** The part of its socket's account that is in its own buffers. */
  private long bufferedBytes;

  /** It is being closed without a word, so its replies take no more values. */
  private volatile boolean dropped;

  private Connection(
      Sidecar sidecar,
      Channel channel,
      @Nullable Connection parent,
      Function<Connection, Conversation> protocol) {
    this.sidecar = sidecar;
    this.channel = channel;
    this.loop = sidecar.loopOf(channel);
    this.socket = parent == null ? this : parent;
    this.account = parent == null ? new Account(this, loop) : parent.account;
    this.streams = parent == null ? new Streams(sidecar.limits()) : parent.streams;
    this.stream = parent == null ? null : streams.open(this);
    this.goodbye =
        parent == null && channel.pipeline().get(SslHandler.class) != null
            ? new TlsGoodbye(this::isAnswering, this::mayHaveGivenUp)
            : null;
    this.out = new ReplyBuffer(channel.alloc(), this::willHold);
    this.outbox = new Outbox(channel, sidecar, out);
    this.pages = new Pages(sidecar, out);
    this.sender = new Sender(this, loop, outbox);
    this.starter = new Starter(this, loop, outbox, sender);
    this.tenure = new Tenure(this);
    this.conversation = protocol.apply(this);
  }

  /** Serves a socket that has just been accepted. */
  public static void serve(
      Sidecar sidecar, Channel socket, Function<Connection, Conversation> protocol) {
    socket.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    new Connection(sidecar, socket, null, protocol).start();
  }

  /** Serves one stream of this connection's socket. */
  public void serveStream(Channel child, Function<Connection, Conversation> protocol) {
    if (!account.isTrusted()) {
      guarded(
          () -> {
            tenure.countRequest();
            pump();
          });
    }
    if (isAdmitted() && !refusing && !dropped) {
      new Connection(sidecar, child, this, protocol).start();
    } else {
      child.close();
    }
  }

  private void start() {
    channel.pipeline().addLast(this);
    tenure.apply();
    channel.closeFuture().addListener(done -> execute(this::onClosed));
    if (goodbye == null) {
      tenure.begin();
    } else {
      channel.pipeline().addFirst(goodbye);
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
  private boolean isAdmitted() {
    return tenure.isAdmitted();
  }

  /** Changes its protocol, before it has been given any input. */
  public void switchTo(Conversation other) {
    conversation = other;
  }

  /** Queues what a task writes, after the replies so far. No reply may be a waiting stream. */
  public void interject(Runnable write) {
    write.run();
    outbox.add(new Reply(this));
  }

  /** Returns whether it has answered every request that has begun to arrive. */
  public boolean isIdle() {
    return outbox.isEmpty() && conversation.unstartedBytes() == 0 && streams.isEmpty();
  }

  /** Returns whether a request that has arrived whole has yet to be answered. */
  private boolean isAnswering() {
    return !starter.isStarved() || sender.isSuspended() || !outbox.isEmpty();
  }

  /** Refuses a client that has sent too much without giving the secret. */
  public void refuseStranger() {
    guarded(
        () -> {
          tenure.refuseIfStranger("too much came without it");
          pump();
        });
  }

  /** Counts a request, or a frame of the socket's own, against what a stranger may send. */
  public void countRequest() {
    tenure.countRequest();
  }

  /** Takes the socket out of the strangers' budget, if it has just given the secret. */
  void noteSecret() {
    if (!account.isTrusted() && conversation.authenticated()) {
      account.trust();
    }
  }

  boolean socketHasRoom() {
    return stream == null || stream.mayStart();
  }

  void queueUp() {
    starter.queueUp();
  }

  boolean isStream() {
    return stream != null;
  }

  Conversation conversation() {
    return conversation;
  }

  /** Returns whether it takes no more input. */
  public boolean isEnding() {
    return ending;
  }

  void takeNoMoreInput() {
    ending = true;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isDropped() {
    return dropped;
  }

  /** Returns what its socket holds, with all its streams. */
  long heldBytes() {
    return account.heldBytes();
  }

  void charge(long deltaBytes) {
    account.charge(deltaBytes);
  }

  /** It acts at once if it can, or the rest of the loop's turn would pile up more. */
  void evict(String reason) {
    dropped = true;
    if (channel.eventLoop().inEventLoop()) {
      drop(reason);
    } else {
      execute(() -> drop(reason));
    }
  }

  void drain() {
    execute(() -> tenure.drain(starter.hasReceived()));
  }

  @Override
  public void channelRegistered(ChannelHandlerContext unused) {
    guarded(pump);
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    boolean mayHaveRequest;
    try {
      loop.checkThread();
      mayHaveRequest = isAdmitted() && !ending && conversation.receive(message);
    } finally {
      ReferenceCountUtil.release(message);
    }
    if (mayHaveRequest) {
      guarded(starter::received);
    }
    if (!account.isTrusted()) {
      guarded(starter::startStrangers);
    }
    guarded(isAdmitted() ? pump : tenure::turnAway);
  }

  /** A decoder may hold input of which it has passed nothing on. */
  @Override
  public void channelReadComplete(ChannelHandlerContext unused) {
    if (stream == null && !closed) {
      guarded(settle);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext unused, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      HalfClose.keepWritable(channel);
      inputEnded();
    } else if (event instanceof SslCloseCompletionEvent said && said.isSuccess()) {
      inputEnded();
    } else if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      tenure.begin();
    }
  }

  /** A client that gives up looks like one that only half closes, and is far more common. */
  private void mayHaveGivenUp() {
    outbox.countWaitingAsFailed();
  }

  private void inputEnded() {
    mayHaveGivenUp();
    guarded(isAdmitted() ? this::end : tenure::turnAway);
  }

  private void onClosed() {
    closed = true;
    ending = true;
    if (!outbox.anyWaiting()) {
      pages.end(0);
    }
    release();
    if (stream == null) {
      sidecar.clients().remove(this);
    } else if (sidecar.isDraining() && streams.isEmpty()) {
      socket.guarded(socket.pump);
    }
  }

  private void release() {
    loop.checkThread();
    sender.stopTimer();
    outbox.discard();
    conversation.clear();
    out.rest();
    addBuffered(-bufferedBytes);
    if (stream != null) {
      stream.close();
    }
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
    execute(() -> fill(reply));
  }

  /** Hears, on any thread, that a streamed reply has more to send. */
  void progressed(Reply reply) {
    execute(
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

  /** Takes no more input, and closes once what it has taken is answered. */
  void end() {
    ending = true;
    pump();
  }

  private void execute(Runnable task) {
    channel.eventLoop().execute(task);
  }

  /** Runs a task later, unless the connection has closed by then. */
  void after(Duration delay, Runnable task) {
    ScheduledFuture<?> timer =
        channel.eventLoop().schedule(() -> guarded(task), delay.toNanos(), NANOSECONDS);
    ChannelFutureListener cancel = done -> timer.cancel(false);
    channel.closeFuture().addListener(cancel);
    timer.addListener(done -> channel.closeFuture().removeListener(cancel));
  }

  /** Gives a task the treatment that Netty gives a handler: a fault ends this connection alone. */
  void guarded(Runnable task) {
    loop.checkThread();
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
    loop.checkThread();
    if (closed) {
      return;
    }
    sender.sendWhatIsReady();
    starter.stopIfOver();
    starter.queueUp();
    out.rest();
    settle();
    if (stream != null && !closed) {
      stream.update(outbox.heldBytes(), !starter.isStarved());
    }
    if (goodbye != null && goodbye.isHolding() && !isAnswering()) {
      execute(goodbye::reconsider);
    }
    boolean idle = starter.isStarved() && !sender.isSuspended();
    boolean read = ending || idle || conversation.unstartedBytes() < READ_AHEAD_BYTES;
    if (read != channel.config().isAutoRead()) {
      channel.config().setAutoRead(read);
    }
    if (ending && idle && outbox.isEmpty()) {
      closed = true;
      channel.eventLoop().schedule(this::close, refusing ? LINGER_MILLIS : 0, MILLISECONDS);
    }
  }

  /** Brings its socket's account up to date. */
  private void settle() {
    noteSecret();
    addBuffered(conversation.heldBytes() + outbox.heldBytes() - bufferedBytes);
  }

  private void addBuffered(long deltaBytes) {
    bufferedBytes += deltaBytes;
    account.charge(deltaBytes);
  }

  /** Queues its last words, and takes no more input. */
  void refuse(Refusal why, String reason) {
    Reply reply = new Reply(this);
    conversation.refuse(reply, why, reason);
    outbox.add(reply);
    conversation.clear();
    ending = true;
    refusing = true;
  }

  /** Closes without a word, since the client is in the middle of a reply or a request. */
  void drop(String reason) {
    if (!closed) {
      sidecar.clients().dropped.increment();
      String whose = isStream() ? "a stream of client " : "client ";
      sidecar
          .clients()
          .closures
          .log(sidecar.now(), () -> whose + channel.remoteAddress() + ": " + reason);
    }
    if (stream == null) {
      // From below TLS, which would first encrypt all that is unsent, and below HTTP/2, which would
      // wait for its streams.
      abandon();
      if (channel.isOpen()) {
        channel.pipeline().firstContext().close();
      }
      streams.connections().forEach(Connection::abandon);
    } else if (!closed) {
      abandon();
      channel.close();
    }
  }

  private void abandon() {
    closed = true;
    ending = true;
    dropped = true;
    releaseIfDropped();
  }

  void close() {
    closed = true;
    ending = true;
    channel.close();
  }

  /** Charges a reply as it grows, so that room is made for it first. */
  private void willHold(long bytes) {
    addBuffered(bytes);
    if (heldBytes() > Limits.PIPELINE_BYTES && sidecar.clients().farOverLimit()) {
      socket.drop("its replies were large when clients held too much");
    }
    if (dropped || socket.dropped) {
      out.setRoom(0);
    }
  }
}
