package io.tailblame.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tailblame.lab.chaos.Impairment.Direction;
import io.tailblame.lab.chaos.Impairment.Effect;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkProxyTest {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final LinkState link = new LinkState(1);
  private ServerSocket target;
  private LinkProxy proxy;
  private Socket caller;
  private Socket callee;

  @BeforeEach
  void start() throws IOException {
    target = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    proxy = new LinkProxy(loops.next(), (InetSocketAddress) target.getLocalSocketAddress(), link);
    connect();
  }

  @AfterEach
  void stop() throws IOException {
    caller.close();
    callee.close();
    target.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aCutOfSomeDiallersHitsOnlyThoseThatTheirHelloNames() throws IOException {
    Impairment cut = new Impairment(Effect.CUT, Direction.BOTH, 0, 1, from -> from.index() < 2);
    link.impair(cut);
    caller.getOutputStream().write("server-12".getBytes(UTF_8));
    assertThat(callee.getInputStream().read()).isEqualTo('s');

    caller.close();
    callee.close();
    connect();
    caller.getOutputStream().write("server-1.2".getBytes(UTF_8));
    assertSilent(callee);
    link.heal(cut);
    assertThat(callee.getInputStream().read()).isEqualTo('s');
  }

  @Test
  void aOneWayCutHoldsBytesAndTheCloseUntilItHeals() throws IOException {
    Impairment cut = impair(Effect.CUT, Direction.OUT, 0);
    caller.getOutputStream().write(1);
    callee.getOutputStream().write(2);
    assertThat(caller.getInputStream().read()).isEqualTo(2);
    caller.close();
    assertSilent(callee);

    link.heal(cut);
    assertThat(callee.getInputStream().readAllBytes()).containsExactly(1);
  }

  @Test
  void moreThanTheQueueHoldsArrivesWholeAfterACut() throws Exception {
    byte[] sent = new byte[16 << 20];
    new Random(1).nextBytes(sent);
    Impairment cut = impair(Effect.CUT, Direction.BOTH, 0);
    FutureTask<Object> writer =
        new FutureTask<>(
            () -> {
              callee.getOutputStream().write(sent);
              callee.close();
              return sent;
            });
    new Thread(writer).start();
    assertSilent(caller);

    link.heal(cut);
    assertThat(caller.getInputStream().readAllBytes()).isEqualTo(writer.get());
  }

  @Test
  void aDelayKeepsOrder() throws IOException {
    impair(Effect.DELAY, Direction.OUT, 200_000_000);
    long start = System.nanoTime();
    caller.getOutputStream().write(1);
    caller.getOutputStream().write(2);
    assertThat(callee.getInputStream().readNBytes(2)).containsExactly(1, 2);
    assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(200_000_000);
  }

  @Test
  void aBlackHoleOutlastsTheHealButSparesNewConnections() throws IOException {
    link.heal(impair(Effect.BLACK_HOLE, Direction.BOTH, 0));
    caller.getOutputStream().write(1);
    caller.close();
    assertSilent(callee);
    callee.close();

    connect();
    caller.getOutputStream().write(2);
    assertThat(callee.getInputStream().read()).isEqualTo(2);
  }

  @Test
  void aResetClosesBothEnds() throws IOException {
    impair(Effect.RESET, Direction.BOTH, 0);
    assertThat(caller.getInputStream().read()).isEqualTo(-1);
    assertThat(callee.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aDeadTargetClosesTheCaller() throws IOException {
    target.close();
    try (Socket socket = new Socket(proxy.address().getAddress(), proxy.address().getPort())) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aTappedClientHoldsWhatItWritesAndWhatItReads() throws Exception {
    BlockingQueue<Byte> read = new LinkedBlockingQueue<>();
    Channel client =
        new Bootstrap()
            .group(loops)
            .channel(NioSocketChannel.class)
            .handler(
                new SimpleChannelInboundHandler<ByteBuf>() {
                  @Override
                  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                    read.add(bytes.readByte());
                  }
                })
            .connect(target.getLocalSocketAddress())
            .sync()
            .channel();
    loops.submit(() -> ClientTap.attach(client, link)).sync();
    try (Socket server = target.accept()) {
      Impairment cut = impair(Effect.CUT, Direction.BOTH, 0);
      client.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {1})).sync();
      server.getOutputStream().write(2);
      assertSilent(server);
      assertThat(read).isEmpty();

      link.heal(cut);
      assertThat(server.getInputStream().read()).isEqualTo(1);
      assertThat(read.take()).isEqualTo((byte) 2);
    }
  }

  private void connect() throws IOException {
    caller = new Socket(proxy.address().getAddress(), proxy.address().getPort());
    callee = target.accept();
  }

  private Impairment impair(Effect effect, Direction direction, long delayNanos) {
    Impairment impairment = new Impairment(effect, direction, delayNanos, 1);
    link.impair(impairment);
    return impairment;
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(150);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
