package io.tailblame.cluster.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link on one socket: framing, the handshake and heartbeats. The methods of {@link Link} are for
 * any thread, and the rest for the socket's event loop.
 *
 * <p>A frame is its length (4 bytes), its format version (1) and its body. An empty one is a
 * heartbeat.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in exceptionCaught.
final class Connection extends ByteToMessageDecoder implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int HEADER_BYTES = 5;
  private static final int MAX_HANDSHAKE_BEATS = 8;
  private static final int MAX_FRAMES_A_FLUSH = 256;

  private final Channel channel;
  private final Protocol protocol;
  private final LinkHandler handler;
  private final FleetCheck fleet;
  private final Handshake handshake;
  private final boolean dialling;
  private final Pulse pulse = new Pulse();
  private volatile @Nullable String failure;
  private Runnable whenOpened = () -> {};
  private volatile @Nullable LongAdder reads;
  private boolean opened;
  private boolean broken;
  private int handshakeBeats;

  /** Takes over a channel that is not yet active, and that already has any TLS handler. */
  Connection(
      Channel channel,
      Protocol protocol,
      String name,
      Security security,
      AtomicReference<Identity> identity,
      boolean dialling,
      LinkHandler handler) {
    this.channel = channel;
    this.protocol = protocol;
    this.handler = handler;
    this.dialling = dialling;
    this.fleet = new FleetCheck(security.fleetName(), identity, protocol);
    this.handshake = new Handshake(protocol, name, security, fleet, dialling, this::sendHandshake);
    int queueBytes = 2 * protocol.maxFrameBytes();
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(queueBytes, queueBytes));
    channel.pipeline().addLast(new FlushConsolidationHandler(MAX_FRAMES_A_FLUSH, true), this);
  }

  @Override
  public String remoteName() {
    return handshake.remoteName();
  }

  @Override
  public String protocolName() {
    return handshake.protocolName();
  }

  @Override
  public @Nullable Address dialled() {
    return dialling && channel.remoteAddress() instanceof InetSocketAddress machine
        ? Address.of(machine)
        : null;
  }

  @Override
  public int format() {
    return handshake.version();
  }

  @Override
  public ByteBuf newFrame(int expectedBytes) {
    int maxBytes = HEADER_BYTES + protocol.maxFrameBytes();
    return channel
        .alloc()
        .ioBuffer(Math.min(HEADER_BYTES + expectedBytes, maxBytes), maxBytes)
        .writerIndex(HEADER_BYTES);
  }

  @Override
  public boolean send(ByteBuf frame) {
    if (channel.isActive() && !channel.isWritable()) {
      fail("the other end is not reading what is sent");
    }
    if (failure != null || !channel.isActive()) {
      frame.release();
      return false;
    }
    pulse.sent();
    write(handshake.version(), frame);
    return true;
  }

  @Override
  public long backlogBytes() {
    long roomBytes = channel.bytesBeforeUnwritable();
    return channel.isActive()
        ? Math.max(0, channel.config().getWriteBufferHighWaterMark() - roomBytes)
        : 0;
  }

  @Override
  public void countReadsIn(LongAdder total) {
    reads = total;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    LongAdder total = reads;
    if (total != null && message instanceof ByteBuf bytes) {
      total.add(bytes.readableBytes());
    }
    super.channelRead(context, message);
  }

  private void sendHandshake(byte[] body) {
    write(Handshake.FORMAT, newFrame(body.length).writeBytes(body));
  }

  private void write(int version, ByteBuf frame) {
    frame.setInt(0, frame.readableBytes() - HEADER_BYTES).setByte(Integer.BYTES, version);
    channel.writeAndFlush(frame, channel.voidPromise());
  }

  @Override
  public void close() {
    fail("closed by this end");
  }

  /** Runs a task if the handshake succeeds. */
  void whenOpened(Runnable task) {
    whenOpened = task;
  }

  boolean wasOpened() {
    return opened;
  }

  /** Returns why the socket closed. */
  String failure() {
    String reason = failure;
    return reason == null ? "closed by the other end" : reason;
  }

  private void fail(String reason) {
    if (failure == null) {
      failure = reason;
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Beats.ofThisLoop().add(this, context.executor());
    handshake.start(dialling ? channel.remoteAddress() : channel.localAddress());
  }

  void beat(boolean late, boolean crowded) {
    if (!opened) {
      if (++handshakeBeats >= MAX_HANDSHAKE_BEATS) {
        fail("the handshake took too long");
      }
      return;
    }
    Pulse.Duty need = pulse.beat(late, crowded);
    if (need == Pulse.Duty.CLOSING) {
      fail("the other end fell silent");
    } else if (need == Pulse.Duty.HEARTBEAT) {
      write(handshake.version(), newFrame(0));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
      throws Exception {
    if (broken) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (in.readableBytes() < HEADER_BYTES) {
      return;
    }
    int length = in.getInt(in.readerIndex());
    checkHeader(length, in.getUnsignedByte(in.readerIndex() + Integer.BYTES));
    if (opened) {
      pulse.heard(length > 0);
    }
    if (in.readableBytes() - HEADER_BYTES < length) {
      return;
    }
    ByteBuf frame = in.skipBytes(HEADER_BYTES).readSlice(length);
    if (!opened) {
      opened = handshake.receive(frame, listenerCertificate());
      if (opened) {
        open();
      }
    } else if (length > 0) {
      fleet.verify();
      handler.received(this, frame);
    }
  }

  private void open() {
    if (handshake.version() >= protocol.quietVersion()) {
      pulse.quiet(ThreadLocalRandom.current());
    }
    whenOpened.run();
    handler.opened(this);
  }

  private void checkHeader(int length, int version) {
    if (!opened) {
      if (length < 0 || length > Handshake.MAX_FRAME_BYTES || version != Handshake.FORMAT) {
        throw new IllegalArgumentException(
            "the other end does not speak tailblame, or only one end uses TLS");
      }
    } else if (length < 0 || length > protocol.maxFrameBytes()) {
      throw new IllegalArgumentException("a frame is over " + protocol.maxFrameBytes() + " bytes");
    } else if (version != handshake.version()) {
      throw new IllegalArgumentException(
          "a frame is in format " + version + ", not the agreed one");
    }
  }

  private byte[] listenerCertificate() throws IOException, CertificateEncodingException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return new byte[0];
    }
    SSLSession session = tls.engine().getSession();
    return (dialling ? session.getPeerCertificates() : session.getLocalCertificates())
        [0].getEncoded();
  }

  /** TLS closes the socket before it throws, so its reason has to be taken from here. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (failure == null
        && event instanceof SslHandshakeCompletionEvent done
        && done.cause() instanceof SSLException cause) {
      failure = reasonFor(cause);
    }
    super.userEventTriggered(context, event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (opened && !broken && !(cause instanceof IOException)) {
      LOG.warn("Closing the {} link with {}", protocol.name(), remoteName(), cause);
    }
    if (!opened
        && !broken
        && !dialling
        && !remoteName().isEmpty()
        && !(cause instanceof IOException)) {
      handler.turnedAway(remoteName());
    }
    broken = true;
    fail(reasonFor(cause));
  }

  private static String reasonFor(Throwable cause) {
    // This exception quotes the bytes received, which may be a password sent to the wrong port.
    if (cause instanceof NotSslRecordException) {
      return "only this end uses TLS";
    }
    if (cause instanceof SslHandshakeTimeoutException) {
      return "the TLS handshake did not end in time, so one end may be stalled or cut off";
    }
    return cause instanceof SSLHandshakeException
        ? "TLS failed, so check both ends' certificate, key and trust: " + cause.getMessage()
        : String.valueOf(cause.getMessage());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    Beats.ofThisLoop().remove(this);
    try {
      super.channelInactive(context);
    } finally {
      if (opened) {
        handler.closed(this);
      }
    }
  }
}
