package io.tailblame.lab.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.lab.traffic.Resp;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.time.Clock;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Asks every server for its policy and shares with {@code INFO}, several times for each policy that
 * it can be sent, and hands the answers to the checker. Any thread may call it.
 */
public final class PolicyWatch implements AutoCloseable {
  private static final int INTERVAL_MILLIS = 100;

  /** An answer grows with the backends, so servers that have very many are asked less often. */
  private static final long MILLIS_A_BACKEND = 5;

  /** So are the servers of a large fleet, or the asking would be a good part of their work. */
  private static final long MILLIS_A_SERVER = 10;

  private static final long MAX_INTERVAL_MILLIS = 2000;
  private static final int TIMEOUT_MILLIS = 1000;
  private static final Pattern VERSION = Pattern.compile("policy_version:(\\d+)/(.*)/(-?\\d+)");
  private static final Pattern CAPACITY = Pattern.compile("capacity_bytes:(\\d+)");
  private static final Pattern PEER_BYTES = Pattern.compile("peer_bytes_sent:(\\d+)");
  private static final Pattern ZONE_BYTES = Pattern.compile("zone_bytes_sent:(\\d+)");
  private static final Pattern BACKEND =
      Pattern.compile("backend_([^:\\s]+):target_bytes=(\\d+),held_bytes=(\\d+)");

  /** What one server said. */
  public record Status(
      long askedNanos,
      PolicyVersion version,
      long capacityBytes,
      Map<String, Long> targetBytes,
      long heldBytes,
      long peerBytesSent,
      long zoneBytesSent) {}

  private final Checker checker;
  private final long intervalMillis;
  private final Listener listener;
  private final @Nullable String secret;
  private final LongAdder peerBytesSent = new LongAdder();
  private final LongAdder zoneBytesSent = new LongAdder();
  private final Map<Integer, Status> latest = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> polls = new ArrayList<>();

  /** Hears how each attempt to ask went, on that server's own thread. */
  public interface Listener {
    Listener NONE = new Listener() {};

    default void answered(int server, long askedNanos) {}

    /** The server's port refused the connection. */
    default void refused(int server) {}
  }

  public PolicyWatch(
      List<InetSocketAddress> servers,
      @Nullable String secret,
      Checker checker,
      Listener listener) {
    this.listener = listener;
    this.intervalMillis =
        Math.max(INTERVAL_MILLIS, Math.min(MAX_INTERVAL_MILLIS, MILLIS_A_SERVER * servers.size()));
    this.secret = secret;
    this.checker = checker;
    for (int i = 0; i < servers.size(); i++) {
      int server = i;
      polls.add(threads.submit(() -> poll(server, servers.get(server))));
    }
  }

  /** Returns whether a server has answered a request that was sent at or after {@code nanos}. */
  public boolean answeredSince(int server, long nanos) {
    Status status = latest.get(server);
    return status != null && status.askedNanos() >= nanos;
  }

  /** Returns the status of a server that has the newest policy, if any has answered. */
  public Optional<Status> newest() {
    return latest.values().stream().max(Comparator.comparing(Status::version));
  }

  /** Returns how many bytes the servers have sent each other while they were watched. */
  public long peerBytesSent() {
    return peerBytesSent.sum();
  }

  /** Returns how many of those bytes crossed zones. */
  public long zoneBytesSent() {
    return zoneBytesSent.sum();
  }

  private Void poll(int server, InetSocketAddress address) throws InterruptedException {
    while (true) {
      try (Socket socket = new Socket()) {
        socket.connect(address, TIMEOUT_MILLIS);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        BufferedReader in =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        if (secret != null) {
          socket.getOutputStream().write(Resp.request(List.of("AUTH", secret)));
          readLine(in);
        }
        while (true) {
          long askedNanos = Clock.SYSTEM.nanos();
          socket.getOutputStream().write(Resp.request(List.of("INFO")));
          Status status = parse(readBulk(in), askedNanos);
          judge(server, status);
          listener.answered(server, askedNanos);
          Thread.sleep(Math.max(intervalMillis, MILLIS_A_BACKEND * status.targetBytes().size()));
        }
      } catch (ConnectException dead) {
        listener.refused(server);
        Thread.sleep(INTERVAL_MILLIS);
      } catch (IOException silent) {
        Thread.sleep(INTERVAL_MILLIS);
      }
    }
  }

  private static String readBulk(BufferedReader in) throws IOException {
    StringBuilder text = new StringBuilder();
    int left = Integer.parseInt(readLine(in).substring(1)) + 2;
    while (left > 0) {
      String line = readLine(in);
      left -= line.getBytes(UTF_8).length + 2;
      text.append(line).append('\n');
    }
    return text.toString();
  }

  private static String readLine(BufferedReader in) throws IOException {
    return Optional.ofNullable(in.readLine()).orElseThrow(EOFException::new);
  }

  private static Status parse(String info, long askedNanos) {
    MatchResult policy = find(VERSION, info).get(0);
    List<MatchResult> backends = find(BACKEND, info);
    Map<String, Long> targets = new TreeMap<>();
    backends.forEach(backend -> targets.put(backend.group(1), number(backend, 2)));
    return new Status(
        askedNanos,
        new PolicyVersion(number(policy, 1), policy.group(2), number(policy, 3)),
        number(find(CAPACITY, info).get(0), 1),
        targets,
        backends.stream().mapToLong(backend -> number(backend, 3)).sum(),
        number(find(PEER_BYTES, info).get(0), 1),
        // Earlier releases send nothing between cells, and have no such line.
        ZONE_BYTES.matcher(info).results().mapToLong(line -> number(line, 1)).sum());
  }

  /** Judges what a server said. Call it in order for each server. */
  public void judge(int server, Status status) {
    checker.policySeen(server, status.version(), status.askedNanos());
    checker.sharesSeen(
        server,
        status.targetBytes().values().stream().mapToLong(Long::longValue).sum(),
        status.heldBytes(),
        status.capacityBytes(),
        status.askedNanos());
    Status before = latest.put(server, status);
    if (before != null) {
      peerBytesSent.add(Math.max(0, status.peerBytesSent() - before.peerBytesSent()));
      zoneBytesSent.add(Math.max(0, status.zoneBytesSent() - before.zoneBytesSent()));
    }
  }

  private static List<MatchResult> find(Pattern pattern, String info) {
    List<MatchResult> matches = pattern.matcher(info).results().toList();
    if (matches.isEmpty()) {
      throw new IllegalStateException("nothing in INFO matches " + pattern);
    }
    return matches;
  }

  private static long number(MatchResult match, int group) {
    return Long.parseLong(match.group(group));
  }

  /** Stops asking. It throws if an answer could not be understood, since that went unjudged. */
  @Override
  public void close() {
    try {
      for (Future<?> poll : polls) {
        if (poll.isDone()) {
          poll.get();
        }
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("a server's policy and shares could not be watched", e);
    } finally {
      threads.shutdownNow();
    }
  }
}
