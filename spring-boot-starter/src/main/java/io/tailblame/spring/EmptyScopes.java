package io.tailblame.spring;

import java.util.ArrayList;
import java.util.List;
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
   * Returns those of the calling thread that came from an annotation.
   *
   * @param innermostToo whether to count those that have no real one inside them
   */
  static List<TransactionStatus> annotated(boolean innermostToo) {
    List<TransactionStatus> empty = new ArrayList<>();
    boolean counts = innermostToo;
    for (TransactionInfo scope = currentTransactionInfo();
        scope != null;
        scope = (TransactionInfo) field(scope, "oldTransactionInfo")) {
      TransactionStatus status = scope.getTransactionStatus();
      if (status != null && status.hasTransaction()) {
        counts = true;
      } else if (status != null && counts) {
        empty.add(status);
      }
    }
    return empty;
  }

  /** Returns whether it began inside a real transaction, and not just an empty scope. */
  static boolean hasSuspendedARealOne(TransactionExecution scope) {
    Object suspended =
        scope instanceof DefaultTransactionStatus status ? status.getSuspendedResources() : null;
    return suspended != null && Boolean.TRUE.equals(field(suspended, "wasActive"));
  }

  private static @Nullable Object field(Object owner, String name) {
    DirectFieldAccessor fields = new DirectFieldAccessor(owner);
    return fields.isReadableProperty(name) ? fields.getPropertyValue(name) : null;
  }
}
