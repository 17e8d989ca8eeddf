package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultEventExecutorChooserFactory;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorChooserFactory.EventExecutorChooser;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.channels.spi.SelectorProvider;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One process's event loops and security, shared by all its links. Any thread but an event loop may
 * call it. Close what was opened on it first, and then this.
 */
public final class Network implements AutoCloseable {
  /** A listening socket, and the address that was asked for with the port that was taken. */
  public record Bound(Channel channel, Address address) {}

  /** Looks a name up, which may block. */
  @FunctionalInterface
  interface Dns {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  /**
   * Left to itself, Netty's epoll transport accepts one connection each turn of the loop. They come
   * in crowds just when turns are long, and would wait for seconds.
   */
  private static final int ACCEPTS_A_TURN = 256;

  final LinkWarnings warnings = new LinkWarnings();

  private final EventLoopGroup loops;
  private final EventLoopGroup upkeep;
  private final ChannelGroup listeners = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final Ticker ticker;
  private final Security security;
  private final Dns dns;
  private final AtomicReference<Identity> identity = new AtomicReference<>(Identity.UNKNOWN);
  private volatile List<Address> fleetAddresses = List.of();

  /** Has a thread only while a lookup runs, and no dialer runs two at once. */
  private final ExecutorService dnsThreads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tailblame-dns", true));

  /**
   * A TLS handshake takes milliseconds, so a crowd of new clients would hold a loop past its pages'
   * deadlines. They queue for this one thread instead, which the first of them starts.
   */
  private final ExecutorService clientHandshakes = newHandshakeThread();

  /** Links have their own, so that such a crowd keeps no peer out. */
  private final ExecutorService linkHandshakes = newHandshakeThread();

  /**
   * Starts event loops on daemon threads, with epoll where there is one.
   *
   * @param threads how many loops sockets are dealt out to. If there are several, the {@link
   *     #firstLoop} is one more.
   */
  public Network(Security security, int threads) {
    this(security, threads, InetAddress::getAllByName);
  }

  Network(Security security, int threads, Dns dns) {
    this.security = security;
    this.dns = dns;
    this.loops = newLoops("tailblame-io", threads > 1 ? threads + 1 : 1);
    this.upkeep = newLoops("tailblame-upkeep", 1);
    this.ticker = new Ticker((EventLoop) loops.iterator().next());
  }

  private static ExecutorService newHandshakeThread() {
    return Executors.newSingleThreadExecutor(new DefaultThreadFactory("tailblame-tls", true));
  }

  /** Netty 4.1, which Spring Boot 3 brings, has no other way to make them. */
  @SuppressWarnings("deprecation")
  private static EventLoopGroup newLoops(String name, int threads) {
    Executor starter = new ThreadPerTaskExecutor(new DefaultThreadFactory(name, true));
    SelectStrategyFactory polling = DefaultSelectStrategyFactory.INSTANCE;
    return Epoll.isAvailable()
        ? new EpollEventLoopGroup(threads, starter, Network::sparingTheFirst, polling)
        : new NioEventLoopGroup(
            threads, starter, Network::sparingTheFirst, SelectorProvider.provider(), polling);
  }

  /** A client on the first loop would wait behind the peers' work. See journal/loops.md. */
  private static EventExecutorChooser sparingTheFirst(EventExecutor[] all) {
    return DefaultEventExecutorChooserFactory.INSTANCE.newChooser(
        all.length == 1 ? all : Arrays.copyOfRange(all, 1, all.length));
  }

  /**
   * Returns one more event loop, for feeds and policies, whose thread starts when it is first used.
   * Behind a queue of lookups a feed would fall silent, and turn every one of them into a miss.
   */
  public EventLoop upkeepLoop() {
    return upkeep.next();
  }

  /**
   * Returns the one of {@link #loops()} that peers' links share, so that they can share writes. If
   * there are others, it gets only what is put on it by name.
   */
  public EventLoop firstLoop() {
    return ticker.loop();
  }

  /** Returns what lets {@link #firstLoop()} work in ticks. */
  public Ticker ticker() {
    return ticker;
  }

  /** Returns the event loops, so that a process can run its other sockets on the same threads. */
  public EventLoopGroup loops() {
    return loops;
  }

  /**
   * Listens on {@link #loops()}, with TLS if that is on, and gives each connection to {@code setUp}
   * on its own loop.
   *
   * @throws IllegalArgumentException if the address is not loopback and there is no secret
   * @throws UncheckedIOException if the port is taken
   */
  public Bound bind(Address address, Consumer<Channel> setUp) {
    return bind(loops, child -> security.secureAccepted(child, clientHandshakes), address, setUp);
  }

  /** Listens as {@link #bind} does, for clients of pages, who may offer two versions of HTTP. */
  public Bound bindForPages(Address address, boolean prefersHttp1, Consumer<Channel> setUp) {
    return bind(
        loops,
        child -> security.securePages(child, clientHandshakes, prefersHttp1),
        address,
        setUp);
  }

  Bound bindForLinks(EventLoopGroup on, Address address, Consumer<Channel> setUp) {
    return bind(on, child -> security.secureAccepted(child, linkHandshakes), address, setUp);
  }

  @SuppressWarnings("deprecation") // Netty 4.1 has only the old name of RECVBUF_ALLOCATOR.
  private Bound bind(
      EventLoopGroup on, Consumer<Channel> secure, Address address, Consumer<Channel> setUp) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(on)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RCVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(ACCEPTS_A_TURN))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel child) {
                    secure.accept(child);
                    setUp.accept(child);
                  }
                })
            .bind(security.checkBind(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw cannotListen(address, bound.cause());
    }
    listeners.add(bound.channel());
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    return new Bound(bound.channel(), new Address(address.host(), port));
  }

  /** Throws as listening there would, but lets no client in. */
  public void checkFree(Address address) {
    try (Socket trial = new Socket()) {
      trial.setReuseAddress(true);
      trial.bind(security.checkBind(address));
    } catch (IOException e) {
      throw cannotListen(address, e);
    }
  }

  private static UncheckedIOException cannotListen(Address address, Throwable cause) {
    return new UncheckedIOException(
        "cannot listen on " + address + ": " + cause.getMessage(), new IOException(cause));
  }

  /** Returns the kind of connecting channel that suits {@link #loops()}. */
  public Class<? extends SocketChannel> channelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public Security security() {
    return security;
  }

  /**
   * Says which fleet this process is in, so that its links stay within it. The first call counts.
   */
  public void identify(Identity own) {
    identity.compareAndSet(Identity.UNKNOWN, own);
  }

  /**
   * Does so for a server. Two files may list the same names and mean other machines, so the server
   * is also known by what its list resolves to.
   */
  public void identifyServer(List<Address> controllers, List<Address> seeds) {
    identifyServer(controllers, seeds, List.of());
  }

  /** Does the same for a server whose file also lists the seeds of other cells. */
  public void identifyServer(
      List<Address> controllers, List<Address> seeds, Collection<List<Address>> otherSeeds) {
    List<Address> listed =
        controllers.isEmpty()
            ? Stream.concat(seeds.stream(), otherSeeds.stream().flatMap(List::stream)).toList()
            : controllers;
    fleetAddresses = List.copyOf(listed);
    List<Address> plain =
        listed.stream().filter(each -> each.onLoopback() || !each.isName()).toList();
    Identity own = Identity.ofServer(controllers, seeds, otherSeeds).afterResolving(plain);
    if (identity.compareAndSet(Identity.UNKNOWN, own) && !plain.equals(listed)) {
      new Resolver(listed, dns, dnsThreads).follow(upkeepLoop(), this::resolvedTo);
    }
  }

  /** Returns the controllers that a server was identified by, or else its seeds. */
  public List<Address> fleetAddresses() {
    return fleetAddresses;
  }

  private void resolvedTo(Set<InetSocketAddress> machines) {
    List<Address> found = machines.stream().map(Address::of).toList();
    identity.updateAndGet(own -> own.afterResolving(found));
  }

  AtomicReference<Identity> identity() {
    return identity;
  }

  /**
   * Accepts links.
   *
   * @param name what the other ends will know this one as
   * @throws IllegalArgumentException if the address is not loopback and there is no secret
   * @throws UncheckedIOException if the port is taken
   */
  public Listener listen(Address address, Protocol protocol, String name, LinkHandler handler) {
    return new Listener(this, loops, address, protocol, name, handler);
  }

  /**
   * Accepts links as the other method does, with every call to the handler made on {@code loop}.
   */
  public Listener listen(
      EventLoop loop, Address address, Protocol protocol, String name, LinkHandler handler) {
    return new Listener(this, loop, address, protocol, name, handler);
  }

  /**
   * Keeps a link open to every machine that the addresses stand for. It returns at once, and may be
   * called from an event loop.
   */
  public Dialer dial(List<Address> addresses, Protocol protocol, String name, LinkHandler handler) {
    return dial(loops.next(), addresses, protocol, name, handler);
  }

  /** Dials as the other method does, with every call to the handler made on {@code loop}. */
  public Dialer dial(
      EventLoop loop,
      List<Address> addresses,
      Protocol protocol,
      String name,
      LinkHandler handler) {
    return dial(loop, addresses, protocol, name, handler, DialRule.ALWAYS);
  }

  /** Does the same, when a rule says so. */
  public Dialer dial(
      EventLoop loop,
      List<Address> addresses,
      Protocol protocol,
      String name,
      LinkHandler handler,
      DialRule rule) {
    Resolver resolver = new Resolver(addresses, dns, dnsThreads);
    Dialer dialer = new Dialer(this, loop, resolver, protocol, name, handler, rule);
    loop.execute(dialer::lookUp);
    return dialer;
  }

  /** Closes every socket, and waits for the threads to end. */
  @Override
  public void close() {
    if (!loops.isShuttingDown()) {
      // A loop that is shutting down still accepts, and then logs that it cannot take the socket.
      listeners.close().awaitUninterruptibly();
      // It also closes its sockets before it writes the frames that are queued.
      loops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
      upkeep.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
    }
    loops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    upkeep.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    dnsThreads.shutdownNow();
    clientHandshakes.shutdownNow();
    linkHandshakes.shutdownNow();
  }
}
