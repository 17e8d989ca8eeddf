package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Looks for secrets and values where they must not be. Any thread may call it. */
public final class Leaks {
  /** Each kind of link carries some of these, and none is short enough to turn up by chance. */
  private static final List<String> PLAIN_TEXT =
      Stream.concat(
              Stream.of("server-", "controller-", Backend.CATALOG.label),
              Backend.ALL.stream().map(backend -> Key.MARK + backend.label))
          .toList();

  /** A server names itself first, on a connection that it dials. */
  private static final Pattern DIALLER = Pattern.compile("server-\\d");

  /** A server sent a value of a backend to a peer, or got one. */
  private record Crossing(String server, Backend backend, boolean sent) {}

  private final List<String> secrets;
  private final boolean tls;
  private final Set<Backend> pooled;
  private final Set<Crossing> crossings = ConcurrentHashMap.newKeySet();
  private final Verdict verdict;

  public Leaks(List<String> secrets, boolean tls, Set<Backend> pooled, Verdict verdict) {
    this.tls = tls;
    this.secrets = secrets;
    this.pooled = pooled;
    this.verdict = verdict;
  }

  void onLink(String bytes) {
    verdict.check(Promise.SECRETS, !holdsSecret(bytes), () -> "a secret crossed a link");
    if (tls) {
      List<String> found = PLAIN_TEXT.stream().filter(bytes::contains).toList();
      verdict.check(Promise.ENCRYPTED, found.isEmpty(), () -> "saw " + found);
    }
  }

  /**
   * Watches one connection to that server's peer port. Two peers may send all their messages over
   * the connection that either dialled, so a value counts for both ends.
   */
  Link.Taps peerTaps(String server) {
    if (tls) {
      return new Link.Taps(this::onLink, this::onLink);
    }
    var dialler = new CompletableFuture<String>();
    Consumer<String> requests =
        bytes -> {
          if (!dialler.isDone()) {
            DIALLER
                .matcher(bytes)
                .results()
                .findFirst()
                .map(MatchResult::group)
                .ifPresent(dialler::complete);
          }
          onPeerLink(bytes, dialler.getNow(""), server);
        };
    return new Link.Taps(requests, bytes -> onPeerLink(bytes, server, dialler.getNow("")));
  }

  private void onPeerLink(String bytes, String from, String to) {
    onLink(bytes);
    List<Backend> found =
        Backend.ALL.stream().filter(backend -> bytes.contains(Key.MARK + backend.label)).toList();
    for (Backend backend : found) {
      crossings.add(new Crossing(from, backend, true));
      crossings.add(new Crossing(to, backend, false));
    }
    verdict.check(Promise.UNPOOLED, pooled.containsAll(found), () -> "saw " + found);
  }

  void inFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String bytes = Files.readString(file, ISO_8859_1);
        verdict.check(
            Promise.SECRETS, !holdsSecret(bytes) && !bytes.contains(Key.MARK), file::toString);
      }
    }
  }

  /**
   * Shows that each of those servers has both sent and got values, and so that the taps can see a
   * value. Under TLS they cannot.
   */
  public void checkPooled(List<String> servers) {
    if (tls) {
      return;
    }
    for (Backend backend :
        pooled.stream().filter(it -> Backend.STEADY.contains(it) || it.isOnTrial()).toList()) {
      for (String server : servers) {
        boolean sent = crossings.contains(new Crossing(server, backend, true));
        boolean got = crossings.contains(new Crossing(server, backend, false));
        String evidence =
            "%s at %s by %.0f: sent %b, got %b"
                .formatted(backend, server, History.now(), sent, got);
        verdict.check(Promise.POOLED, sent && got, () -> evidence);
      }
    }
  }

  /** Makes the next check rest on what crosses from now on. */
  public void forgetPooled() {
    crossings.clear();
  }

  private boolean holdsSecret(String bytes) {
    return secrets.stream().anyMatch(bytes::contains);
  }
}
