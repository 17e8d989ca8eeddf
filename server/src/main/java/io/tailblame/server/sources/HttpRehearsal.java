package io.tailblame.server.sources;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.server.net.Port;
import io.tailblame.source.Source;
import io.tailblame.sources.http.HttpBackend;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.time.Clock;
import io.tailblame.time.SystemScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Fetches from a throwaway service on loopback, often enough for the HTTP client to be loaded and
 * compiled before it has a real page's deadline to meet: singly and in batches, on new connections
 * and on kept ones.
 */
final class HttpRehearsal {
  private static final AtomicBoolean DONE = new AtomicBoolean();

  static final int PAGES = 600;

  /** So many load the code for each kind of fetch. */
  static final int FEWEST_PAGES = 12;

  /** The server cannot join or stop meanwhile, and on a starved machine all would take a minute. */
  static final long LIMIT_NANOS = SECONDS.toNanos(3);

  private static final int ANSWERS_A_CONNECTION = 3;
  private static final String BATCH = "tailblame-batch/1\n200 1 0\nv\n404 0 1\n\n200 1 2\nv\n";
  private static final int KEYS_A_BATCH = 3;

  private HttpRehearsal() {}

  /** Fetches on the loops of {@code network}, as the real sources will. */
  static void runOnce(Network network) {
    if (DONE.getAndSet(true)) {
      return;
    }
    try (Network service = new Network(Security.NONE, 1)) {
      Port port =
          new Port(
              service,
              Address.loopback(0),
              (channel, count) ->
                  channel.pipeline().addLast(new HttpRequestDecoder(), new Service()));
      String url = "http://" + port.address() + "/";
      HttpBackend backend = HttpBackend.at(url + "{key}").batchUrl(url).feedUrl(url);
      try (OpenSource source = backend.openSource(network.loops(), network.channelType())) {
        fetchFrom(source, Clock.SYSTEM);
      }
    }
  }

  static void fetchFrom(Source source, Clock clock) {
    try (SystemScheduler scheduler = new SystemScheduler();
        Engine engine = new Engine(new ArenaStore(ArenaStore.MIN_CAPACITY_BYTES), scheduler, 0)) {
      var backend =
          engine.addBackend(
              BackendSettings.of("rehearsal", source)
                  .withDeadlineNanos(BackendSettings.MAX_DEADLINE_NANOS));
      long start = clock.nanos();
      for (int page = 0;
          page < FEWEST_PAGES || (page < PAGES && clock.nanos() - start < LIMIT_NANOS);
          page++) {
        Round round = engine.openPage().round();
        for (int i = 0; i < (page % 2 == 0 ? 1 : KEYS_A_BATCH); i++) {
          round.lookupFresh(backend, Key.of(Integer.toString(i)));
        }
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        round.send(() -> answered.complete(true));
        answered.join();
      }
    }
  }

  /** Answers one connection, as docs/http-protocol.md says. */
  private static final class Service extends SimpleChannelInboundHandler<Object> {
    private int answers;

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A fetch that is not answered times out.
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request) {
        String body = request.method().equals(HttpMethod.POST) ? BATCH : "v";
        String answer =
            "HTTP/1.1 200 OK\r\nTailblame-Position: 1:1\r\nTailblame-Key: 0\r\nConnection: "
                + (++answers == ANSWERS_A_CONNECTION ? "close" : "keep-alive")
                + ("\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        context.writeAndFlush(Unpooled.copiedBuffer(answer, US_ASCII));
      }
    }
  }
}
