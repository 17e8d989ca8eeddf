package io.tailblame.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.feed.FeedCodec.Answer;
import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Reads the feeds of {@link FeedServer}s that all offer the same backends. Any thread may call it;
 * its state belongs to one event loop, where its futures complete.
 *
 * <p>It keeps a link to each server, and polls made together travel in one frame. Each backend
 * sticks to one server, at first a random one, because a move can cost a fresh start. It moves when
 * that server fails, gives old evidence or is slow. A slow poll is repeated on the next server and
 * the first answer wins, which is safe because the caller dates evidence from its own request.
 */
public final class FeedClient implements AutoCloseable {
  /** Both leave time to get fresh evidence elsewhere before a lease runs out. */
  private static final long SLOW_MILLIS = 400;

  private static final long OLD_EVIDENCE_NANOS = MILLISECONDS.toNanos(700);

  /** Polls are gathered for this long, so that a round of them shares one frame. */
  private static final long GATHER_MILLIS = 1;

  private final EventLoop loop;
  private final Dialer dialer;
  private final String addresses;
  private final Queue<Request> unsent = new ArrayBlockingQueue<>(FeedCodec.MAX_POLLS);
  private final AtomicBoolean sendScheduled = new AtomicBoolean();
  private final List<Server> servers = new ArrayList<>();
  private long lastId;

  /** Starts to dial, and returns at once. Polls fail while no server can be reached. */
  public FeedClient(Network network, List<Address> addresses) {
    this.loop = network.loops().next();
    this.addresses = addresses.toString();
    this.dialer = network.dial(loop, addresses, FeedCodec.PROTOCOL, "reader", new Handler());
  }

  /** Returns the feed that is offered under a backend's name. */
  public ChangeFeed feed(String backend) {
    Route route = new Route(backend);
    return since -> {
      Request request = new Request(route, since);
      enqueue(request);
      return request.result;
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void enqueue(Request request) {
    if (loop.isShuttingDown() || !unsent.offer(request)) {
      request.fail("the feed client is closed or too far behind");
    } else if (sendScheduled.compareAndSet(false, true)) {
      loop.schedule(this::sendAll, GATHER_MILLIS, MILLISECONDS);
    }
  }

  private void sendAll() {
    sendScheduled.set(false);
    Map<Server, List<Request>> batches = new LinkedHashMap<>();
    for (Request request = unsent.poll(); request != null; request = unsent.poll()) {
      if (servers.isEmpty()) {
        request.fail("no link to " + addresses);
      } else if (!request.result.isDone()) {
        batches.computeIfAbsent(request.route.server(), server -> new ArrayList<>()).add(request);
      }
    }
    batches.forEach(Server::send);
  }

  @Override
  public void close() {
    dialer.close();
  }

  /** Which server one backend's polls go to. */
  private final class Route {
    final String backend;
    @Nullable Server current;

    Route(String backend) {
      this.backend = backend;
    }

    Server server() {
      if (current == null || !servers.contains(current)) {
        current = servers.get(0);
      }
      return current;
    }

    void leave(Server server) {
      if (server.equals(current) && !servers.isEmpty()) {
        current = servers.get((servers.indexOf(server) + 1) % servers.size());
      }
    }
  }

  private final class Request {
    final Route route;
    final @Nullable Position since;
    final CompletableFuture<Changes> result = new CompletableFuture<>();
    int tries;
    int unanswered;

    Request(Route route, @Nullable Position since) {
      this.route = route;
      this.since = since;
    }

    /** Gives up on a server, and returns whether another will be asked. */
    boolean moveOn(Server from) {
      route.leave(from);
      boolean another = tries < servers.size() + (servers.contains(from) ? 0 : 1);
      if (another && !result.isDone()) {
        enqueue(this);
      }
      return another;
    }

    void refused(Server by, String reason) {
      unanswered--;
      if (!result.isDone() && !moveOn(by) && unanswered == 0) {
        fail(reason);
      }
    }

    void answered(Server by, Changes changes) {
      if (!result.isDone() && !changes.more() && changes.ageNanos() > OLD_EVIDENCE_NANOS) {
        route.leave(by);
      }
      result.complete(changes);
    }

    void fail(String reason) {
      result.completeExceptionally(new IOException(reason));
    }
  }

  private final class Server {
    final Link link;
    final Map<Long, Request> waiting = new HashMap<>();

    Server(Link link) {
      this.link = link;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void send(List<Request> requests) {
      List<Poll> polls = new ArrayList<>(requests.size());
      for (Request request : requests) {
        request.tries++;
        request.unanswered++;
        if (waiting.size() < FeedCodec.MAX_POLLS) {
          waiting.put(++lastId, request);
          polls.add(new Poll(lastId, request.route.backend, request.since));
        } else {
          request.refused(this, "too many polls are unanswered");
        }
      }
      link.send(48 * polls.size(), out -> FeedCodec.writePolls(out, polls));
      if (servers.size() > 1) {
        loop.schedule(() -> repeatElsewhere(polls), SLOW_MILLIS, MILLISECONDS);
      }
    }

    private void repeatElsewhere(List<Poll> polls) {
      for (Poll poll : polls) {
        Request request = waiting.get(poll.id());
        if (request != null) {
          request.moveOn(this);
        }
      }
    }

    void receive(Answer answer) {
      Request request = waiting.remove(answer.id());
      Changes changes = answer.changes();
      if (request == null) {
        throw new IllegalArgumentException("an answer came that was not asked for");
      } else if (changes == null) {
        request.refused(this, answer.failure());
      } else {
        request.answered(this, changes);
      }
    }
  }

  private final class Handler implements LinkHandler {
    private final Map<Link, Server> byLink = new HashMap<>();

    /** Keeps the servers in a random order, so that readers spread over them. */
    @Override
    public void opened(Link link) {
      Server server = new Server(link);
      byLink.put(link, server);
      servers.add(ThreadLocalRandom.current().nextInt(servers.size() + 1), server);
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      Server server = byLink.get(link);
      if (server != null) {
        FeedCodec.readAnswers(frame).forEach(server::receive);
      }
    }

    @Override
    public void closed(Link link) {
      Server server = byLink.remove(link);
      if (server != null) {
        servers.remove(server);
        server.waiting.values().forEach(each -> each.refused(server, "the feed's link closed"));
        server.waiting.clear();
      }
    }
  }
}
