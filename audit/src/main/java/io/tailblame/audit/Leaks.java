package io.tailblame.audit;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Looks for secrets and values where they must not be. Any thread may call it. */
final class Leaks {
  private final List<String> secrets;
  private final Set<Backend> pooled;
  private final Set<Backend> seen = ConcurrentHashMap.newKeySet();
  private final Verdict verdict;

  Leaks(List<String> secrets, Set<Backend> pooled, Verdict verdict) {
    this.secrets = secrets;
    this.pooled = pooled;
    this.verdict = verdict;
  }

  void onLink(String bytes) {
    verdict.check(Promise.SECRETS, !holdsSecret(bytes), () -> "a secret crossed a link");
  }

  void onPeerLink(String bytes) {
    onLink(bytes);
    List<Backend> found =
        Backend.ALL.stream().filter(backend -> bytes.contains(Key.MARK + backend.label)).toList();
    seen.addAll(found);
    verdict.check(Promise.UNPOOLED, pooled.containsAll(found), () -> "saw " + found);
  }

  void inFile(String name, String bytes) {
    verdict.check(Promise.SECRETS, !holdsSecret(bytes) && !bytes.contains(Key.MARK), () -> name);
  }

  /** Shows, at the end, that pooling was really on and that the tap can see a value. */
  void checkPooled() {
    pooled.forEach(backend -> verdict.check(Promise.POOLED, seen.contains(backend), backend::name));
  }

  private boolean holdsSecret(String bytes) {
    return secrets.stream().anyMatch(bytes::contains);
  }
}
