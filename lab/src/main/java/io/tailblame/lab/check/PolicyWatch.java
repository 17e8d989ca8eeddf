package io.tailblame.lab.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.lab.traffic.Resp;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.time.Clock;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks every server for its policy and shares with {@code INFO}, several times for each policy that
 * it can be sent, and hands the answers to the checker. Any thread may call it.
 */
public final class PolicyWatch implements AutoCloseable {
  private static final int INTERVAL_MILLIS = 100;

  /** An answer grows with the backends, so servers that have very many are asked less often. */
  private static final long MILLIS_A_BACKEND = 5;

  private static final int TIMEOUT_MILLIS = 1000;
  private static final Pattern VERSION = Pattern.compile("policy_version:(\\d+)/(.*)/(-?\\d+)");
  private static final Pattern CAPACITY = Pattern.compile("capacity_bytes:(\\d+)");
  private static final Pattern PEER_BYTES = Pattern.compile("peer_bytes_sent:(\\d+)");
  private static final Pattern BACKEND =
      Pattern.compile("backend_([^:\\s]+):target_bytes=(\\d+),held_bytes=(\\d+)");

  /** What one server said. */
  public record Status(
      long askedNanos,
      PolicyVersion version,
      long capacityBytes,
      Map<String, Long> targetBytes,
      long peerBytesSent) {}

  private final Checker checker;
  private final @Nullable String secret;
  private final LongAdder peerBytesSent = new LongAdder();
  private final Map<Integer, Status> latest = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> polls = new ArrayList<>();

  public PolicyWatch(List<InetSocketAddress> servers, @Nullable String secret, Checker checker) {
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
          int backends = judge(server, readBulk(in), askedNanos).targetBytes().size();
          Thread.sleep(Math.max(INTERVAL_MILLIS, MILLIS_A_BACKEND * backends));
        }
      } catch (IOException deadOrPaused) {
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

  private Status judge(int server, String info, long askedNanos) {
    MatchResult policy = find(VERSION, info).get(0);
    PolicyVersion version =
        new PolicyVersion(number(policy, 1), policy.group(2), number(policy, 3));
    long capacityBytes = number(find(CAPACITY, info).get(0), 1);
    List<MatchResult> backends = find(BACKEND, info);
    checker.policySeen(server, version, askedNanos);
    checker.sharesSeen(
        server,
        backends.stream().mapToLong(backend -> number(backend, 2)).sum(),
        backends.stream().mapToLong(backend -> number(backend, 3)).sum(),
        capacityBytes,
        askedNanos);
    Map<String, Long> targets =
        backends.stream().collect(Collectors.toMap(each -> each.group(1), each -> number(each, 2)));
    long sent = number(find(PEER_BYTES, info).get(0), 1);
    Status status = new Status(askedNanos, version, capacityBytes, new TreeMap<>(targets), sent);
    Status before = latest.put(server, status);
    peerBytesSent.add(before == null ? 0 : Math.max(0, sent - before.peerBytesSent()));
    return status;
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
