package io.tailblame.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionSystemException;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionTemplate;

/** A change that is announced inside a transaction, while readers still get the old row. */
@Timeout(60)
class SpringTransactionsTest {
  private volatile String committed = "old";
  private boolean commitThrows;

  private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();
  private final ChangeLog changes = ChangeLog.origin(1, 1 << 20);
  private final BackendCache<String> rows =
      cache
          .backend("rows", Codec.utf8())
          .feed(changes)
          .deadline(Duration.ofSeconds(1))
          .build(key -> committed);
  private final TransactionTemplate transaction = new TransactionTemplate(new OneRow());

  @AfterEach
  void close() {
    cache.close();
  }

  @Test
  void aChangeIsSeenOnceItCommits() throws InterruptedException {
    announceEarly();
    Thread.sleep(2000);

    assertThat(rows.get("k")).contains("new");
  }

  @Test
  void aChangeIsSeenIfItsCommitThrewAfterTakingEffect() throws InterruptedException {
    commitThrows = true;
    assertThatThrownBy(this::announceEarly).isInstanceOf(TransactionSystemException.class);
    Thread.sleep(2000);

    assertThat(rows.get("k")).contains("new");
  }

  @Test
  void anInvalidatedKeyIsReadAgainAsSoonAsItCommits() {
    transaction.executeWithoutResult(
        status -> {
          rows.invalidate("k");
          assertThat(rows.get("k")).contains("old");
        });

    assertThat(rows.get("k")).contains("new");
  }

  private void announceEarly() {
    transaction.executeWithoutResult(
        status -> {
          changes.append(Key.of("k"));
          LockSupport.parkNanos(Duration.ofMillis(600).toNanos());
          assertThat(rows.get("k")).contains("old");
        });
  }

  private final class OneRow extends AbstractPlatformTransactionManager {
    @Override
    protected Object doGetTransaction() {
      return this;
    }

    @Override
    protected void doBegin(Object transaction, TransactionDefinition definition) {}

    @Override
    protected void doCommit(DefaultTransactionStatus status) {
      committed = "new";
      if (commitThrows) {
        throw new TransactionSystemException("the connection broke");
      }
    }

    @Override
    protected void doRollback(DefaultTransactionStatus status) {}
  }
}
