package io.tailblame.audit;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Looks for secrets and values where they must not be. Any thread may call it. */
final class Leaks {
  private final List<String> secrets;
  private final Set<Backend> pooled;
  private final Map<String, Set<Backend>> seenByServer = new ConcurrentHashMap<>();
  private final Verdict verdict;

  Leaks(List<String> secrets, Set<Backend> pooled, Verdict verdict) {
    this.secrets = secrets;
    this.pooled = pooled;
    this.verdict = verdict;
  }

  void onLink(String bytes) {
    verdict.check(Promise.SECRETS, !holdsSecret(bytes), () -> "a secret crossed a link");
  }

  Consumer<String> peerTap(String server) {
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

  void inFile(String name, String bytes) {
    verdict.check(Promise.SECRETS, !holdsSecret(bytes) && !bytes.contains(Key.MARK), () -> name);
  }

  /** Shows that every server was really pooling, and that the taps can see a value. */
  void checkPooled() {
    for (Backend backend : Backend.STEADY.stream().filter(pooled::contains).toList()) {
      seenByServer.forEach(
          (server, seen) ->
              verdict.check(
                  Promise.POOLED, seen.contains(backend), () -> backend + " at " + server));
    }
  }

  /** Makes the next check rest on what crosses from now on. */
  void forgetPooled() {
    seenByServer.values().forEach(Set::clear);
  }

  private boolean holdsSecret(String bytes) {
    return secrets.stream().anyMatch(bytes::contains);
  }
}
