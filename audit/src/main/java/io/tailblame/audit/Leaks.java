package io.tailblame.audit;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Looks for secrets and values where they must not be. Any thread may call it. */
final class Leaks {
  /** Reads from peer links that held a value, which shows that the tap can see one. */
  final LongAdder pooledValues = new LongAdder();

  private final List<String> secrets;
  private final String unpooledMark;
  private final Verdict verdict;

  Leaks(List<String> secrets, boolean pool, Verdict verdict) {
    this.secrets = secrets;
    this.unpooledMark = Key.MARK + (pool ? Backend.ACCOUNTS.label : "");
    this.verdict = verdict;
  }

  void onLink(String bytes) {
    verdict.check(Promise.SECRETS, !holdsSecret(bytes), () -> "a secret crossed a link");
  }

  void onPeerLink(String bytes) {
    onLink(bytes);
    verdict.check(Promise.UNPOOLED, !bytes.contains(unpooledMark), () -> "saw " + unpooledMark);
    if (bytes.contains(Key.MARK)) {
      pooledValues.increment();
    }
  }

  void inFile(String name, String bytes) {
    verdict.check(Promise.SECRETS, !holdsSecret(bytes) && !bytes.contains(Key.MARK), () -> name);
  }

  private boolean holdsSecret(String bytes) {
    return secrets.stream().anyMatch(bytes::contains);
  }
}
