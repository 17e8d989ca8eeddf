package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Looks for secrets and values where they must not be. Any thread may call it. */
public final class Leaks {
  /** Each kind of link carries some of these, and none is short enough to turn up by chance. */
  private static final List<String> PLAIN_TEXT =
      Stream.concat(
              Stream.of("server-", "controller-", Backend.CATALOG.label),
              Backend.ALL.stream().map(backend -> Key.MARK + backend.label))
          .toList();

  private final List<String> secrets;
  private final boolean tls;
  private final Set<Backend> pooled;
  private final Map<String, Set<Backend>> seenByServer = new ConcurrentHashMap<>();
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

  /** Under TLS it cannot tell which values cross. */
  Consumer<String> peerTap(String server) {
    if (tls) {
      return this::onLink;
    }
    Set<Backend> seen = ConcurrentHashMap.newKeySet();
    seenByServer.put(server, seen);
    return bytes -> onPeerLink(bytes, seen);
  }

  private void onPeerLink(String bytes, Set<Backend> seen) {
    onLink(bytes);
    List<Backend> found =
        Backend.ALL.stream().filter(backend -> bytes.contains(Key.MARK + backend.label)).toList();
    seen.addAll(found);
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

  /** Shows that those servers were really pooling, and that the taps can see a value. */
  public void checkPooled(List<String> servers) {
    for (Backend backend :
        pooled.stream().filter(it -> Backend.STEADY.contains(it) || it.isOnTrial()).toList()) {
      for (String server : servers.stream().filter(seenByServer::containsKey).toList()) {
        boolean seen = seenByServer.getOrDefault(server, Set.of()).contains(backend);
        verdict.check(Promise.POOLED, seen, () -> backend + " at " + server);
      }
    }
  }

  /** Makes the next check rest on what crosses from now on. */
  public void forgetPooled() {
    seenByServer.values().forEach(Set::clear);
  }

  private boolean holdsSecret(String bytes) {
    return secrets.stream().anyMatch(bytes::contains);
  }
}
