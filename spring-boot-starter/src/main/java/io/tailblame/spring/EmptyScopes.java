package io.tailblame.spring;

import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.interceptor.TransactionAspectSupport;
import org.springframework.transaction.support.DefaultTransactionStatus;

/**
 * Tells scopes with no transaction, such as {@code NOT_SUPPORTED}, from real ones. Spring keeps
 * that in fields with no getter, and one that is missing is taken as unset.
 */
final class EmptyScopes extends TransactionAspectSupport {
  private EmptyScopes() {}

  /**
   * Counts those of the calling thread that came from an annotation.
   *
   * @param innermostToo whether to count those that have no real one inside them
   */
  static int annotated(boolean innermostToo) {
    int empty = 0;
    boolean counts = innermostToo;
    for (TransactionInfo scope = currentTransactionInfo();
        scope != null;
        scope = (TransactionInfo) field(scope, "oldTransactionInfo")) {
      TransactionStatus status = scope.getTransactionStatus();
      if (status != null && status.hasTransaction()) {
        counts = true;
      } else if (status != null && counts) {
        empty++;
      }
    }
    return empty;
  }

  /** Returns whether it began directly inside an empty scope. */
  static boolean hasSuspendedOne(TransactionExecution scope) {
    Object suspended =
        scope instanceof DefaultTransactionStatus status ? status.getSuspendedResources() : null;
    return suspended != null
        && field(suspended, "suspendedSynchronizations") != null
        && Boolean.FALSE.equals(field(suspended, "wasActive"));
  }

  private static @Nullable Object field(Object owner, String name) {
    DirectFieldAccessor fields = new DirectFieldAccessor(owner);
    return fields.isReadableProperty(name) ? fields.getPropertyValue(name) : null;
  }
}
