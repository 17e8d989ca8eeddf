package io.tailblame.spring;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_NOT_SUPPORTED;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_REQUIRES_NEW;
import static org.springframework.transaction.support.AbstractPlatformTransactionManager.SYNCHRONIZATION_NEVER;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionManager;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.interceptor.DefaultTransactionAttribute;
import org.springframework.transaction.interceptor.MatchAlwaysTransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** A change must be announced after the commit of whichever transaction holds its write. */
@Timeout(60)
class NestedTransactionsTest {
  private final Database catalog = new Database();
  private final Database orders = new Database();
  private final CountDownLatch announcedAfterCommit = new CountDownLatch(1);
  private final ApplicationContextRunner app =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(TailblameAutoConfiguration.class))
          .withBean("catalog", Database.class, () -> catalog)
          .withBean("orders", Database.class, () -> orders);

  private void announce() {
    Transactions.afterAny(
        () -> {
          if (catalog.outermostCommitted) {
            announcedAfterCommit.countDown();
          }
        });
  }

  private void announceIn(Database manager, int propagation) {
    TransactionTemplate inner = new TransactionTemplate(manager);
    inner.setPropagationBehavior(propagation);
    inner.executeWithoutResult(status -> announce());
  }

  @ParameterizedTest
  @ValueSource(ints = {PROPAGATION_REQUIRES_NEW, PROPAGATION_NOT_SUPPORTED})
  void anInnerScopePassesItToTheOuterTransaction(int propagation) {
    app.run(
        context -> {
          TransactionStatus outer = catalog.getTransaction(null);
          announceIn(catalog, propagation);
          catalog.commit(outer);

          assertThat(announcedAfterCommit.getCount()).isZero();
        });
  }

  @Test
  void anotherManagersTransactionPassesAChangeToTheOuterTransaction() {
    app.run(
        context -> {
          TransactionStatus outer = catalog.getTransaction(null);
          announceIn(orders, PROPAGATION_REQUIRES_NEW);
          catalog.commit(outer);

          assertThat(announcedAfterCommit.getCount()).isZero();
        });
  }

  @Test
  void anOuterTransactionWhoseManagerIsNoBeanIsWatchedForItsEnd() throws InterruptedException {
    new TransactionTemplate(catalog)
        .executeWithoutResult(outer -> announceIn(catalog, PROPAGATION_REQUIRES_NEW));

    assertThat(announcedAfterCommit.await(20, SECONDS)).isTrue();
  }

  @Test
  void anOuterTransactionOfNoBeanIsWatchedAroundThatOfABean() throws InterruptedException {
    orders.addListener(OpenTransaction.LISTENER);
    new TransactionTemplate(catalog)
        .executeWithoutResult(outer -> announceIn(orders, PROPAGATION_REQUIRES_NEW));

    assertThat(announcedAfterCommit.await(20, SECONDS)).isTrue();
  }

  @Test
  void anOuterTransactionOfNoBeanIsWatchedAroundOneThatIsRunByHand() throws InterruptedException {
    orders.addListener(OpenTransaction.LISTENER);
    new TransactionTemplate(catalog)
        .executeWithoutResult(
            outer -> {
              TransactionStatus inner = orders.getTransaction(null);
              announce();
              orders.commit(inner);
            });

    assertThat(announcedAfterCommit.await(20, SECONDS)).isTrue();
  }

  @Test
  void aScopeWithNoTransactionIsNotWatched() throws InterruptedException {
    catalog.addListener(OpenTransaction.LISTENER);
    Semaphore runs = new Semaphore(0);
    TransactionTemplate job = new TransactionTemplate(catalog);
    job.setPropagationBehavior(PROPAGATION_NOT_SUPPORTED);
    job.executeWithoutResult(
        none ->
            new TransactionTemplate(catalog)
                .executeWithoutResult(chunk -> Transactions.afterAny(runs::release)));

    assertThat(runs.tryAcquire(2, 1, SECONDS)).isFalse();
  }

  @Test
  void anEmptyScopeIsNotWatchedAroundATransactionWhoseManagerIsNoBean()
      throws InterruptedException {
    Semaphore runs = new Semaphore(0);
    Runnable chunk =
        () ->
            new TransactionTemplate(catalog)
                .executeWithoutResult(status -> Transactions.afterAny(runs::release));
    notSupported(notSupported(chunk)).run();
    runs.drainPermits();

    assertThat(runs.tryAcquire(1, SECONDS)).isFalse();
  }

  @Test
  void aTransactionThatAnEmptyScopeHasSuspendedIsWatched() throws InterruptedException {
    orders.addListener(OpenTransaction.LISTENER);
    Runnable job = notSupported(() -> announceIn(orders, PROPAGATION_REQUIRES_NEW));
    new TransactionTemplate(catalog).executeWithoutResult(outer -> job.run());

    assertThat(announcedAfterCommit.await(20, SECONDS)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a template's empty scope is in no list, so it is taken for a transaction",
      withExceptions = AssertionError.class)
  void aTemplatesEmptyScopeIsNotWatchedAroundAManagerThatIsNoBean() throws InterruptedException {
    Semaphore runs = new Semaphore(0);
    Runnable chunk =
        () ->
            new TransactionTemplate(catalog)
                .executeWithoutResult(status -> Transactions.afterAny(runs::release));
    inEmptyTemplate(chunk);
    assertThat(runs.drainPermits()).isPositive();

    assertThat(runs.tryAcquire(3, SECONDS)).isFalse();
  }

  @Test
  void aTransactionThatATemplatesEmptyScopeHasSuspendedIsWatched() throws InterruptedException {
    orders.addListener(OpenTransaction.LISTENER);
    Runnable chunk = () -> announceIn(orders, PROPAGATION_REQUIRES_NEW);
    new TransactionTemplate(catalog).executeWithoutResult(outer -> inEmptyTemplate(chunk));

    assertThat(announcedAfterCommit.await(3, SECONDS)).isTrue();
  }

  /** From inside, this looks just like the last case. */
  @Test
  @ExpectedToFail(
      value = "the outer empty scope cannot be told from a transaction, so it is watched",
      withExceptions = AssertionError.class)
  void twoEmptyScopesOfTemplatesAreNotWatched() throws InterruptedException {
    catalog.addListener(OpenTransaction.LISTENER);
    Semaphore runs = new Semaphore(0);
    Runnable chunk =
        () ->
            new TransactionTemplate(catalog)
                .executeWithoutResult(status -> Transactions.afterAny(runs::release));
    inEmptyTemplate(() -> inEmptyTemplate(chunk));
    assertThat(runs.drainPermits()).isPositive();

    assertThat(runs.tryAcquire(1, SECONDS)).isFalse();
  }

  @Test
  void aChangeInsideTwoEmptyScopesIsRepeatedAtItsCommit() {
    catalog.addListener(OpenTransaction.LISTENER);
    inEmptyTemplate(() -> inEmptyTemplate(() -> announceIn(catalog, PROPAGATION_REQUIRES_NEW)));

    assertThat(announcedAfterCommit.getCount()).isZero();
  }

  private void inEmptyTemplate(Runnable job) {
    TransactionTemplate empty = new TransactionTemplate(catalog);
    empty.setPropagationBehavior(PROPAGATION_NOT_SUPPORTED);
    empty.executeWithoutResult(none -> job.run());
  }

  @Test
  void aScopeWithNoTransactionDoesNotKeepTheChangesOfThoseInside() {
    catalog.addListener(OpenTransaction.LISTENER);
    Semaphore runs = new Semaphore(0);
    Runnable job =
        () -> {
          announce();
          new TransactionTemplate(catalog)
              .executeWithoutResult(chunk -> Transactions.afterAny(runs::release));
        };
    notSupported(job).run();

    assertThat(runs.availablePermits()).isOne();
  }

  @Test
  void anEmptyScopeInsideAChunkOfSuchAJobIsNotWatched() throws InterruptedException {
    catalog.addListener(OpenTransaction.LISTENER);
    Semaphore runs = new Semaphore(0);
    Runnable save = notSupported(() -> Transactions.afterAny(runs::release));
    notSupported(annotated(PROPAGATION_REQUIRES_NEW, save)).run();
    runs.drainPermits();

    assertThat(runs.tryAcquire(1, SECONDS)).isFalse();
  }

  private Runnable notSupported(Runnable method) {
    return annotated(PROPAGATION_NOT_SUPPORTED, method);
  }

  /** Wraps it as the annotation would. */
  private Runnable annotated(int propagation, Runnable method) {
    MatchAlwaysTransactionAttributeSource always = new MatchAlwaysTransactionAttributeSource();
    always.setTransactionAttribute(new DefaultTransactionAttribute(propagation));
    ProxyFactory proxies = new ProxyFactory(method);
    proxies.addAdvice(new TransactionInterceptor((TransactionManager) catalog, always));
    return (Runnable) proxies.getProxy();
  }

  @Test
  void aTransactionThatHasCommittedIsNotWatched() throws InterruptedException {
    catalog.addListener(OpenTransaction.LISTENER);
    orders.addListener(OpenTransaction.LISTENER);
    Semaphore runs = new Semaphore(0);
    Runnable write =
        () ->
            new TransactionTemplate(orders)
                .executeWithoutResult(status -> Transactions.afterAny(runs::release));
    new TransactionTemplate(catalog).executeWithoutResult(status -> afterCommit(write));
    runs.drainPermits();

    assertThat(runs.tryAcquire(1, SECONDS)).isFalse();
  }

  @Test
  void aCommittedTransactionWhoseManagerIsWrappedIsNotWatched() throws InterruptedException {
    Semaphore runs = new Semaphore(0);
    new TransactionTemplate(new Wrapper(catalog))
        .executeWithoutResult(status -> Transactions.afterAny(runs::release));
    runs.drainPermits();

    assertThat(runs.tryAcquire(1, SECONDS)).isFalse();
  }

  @Test
  void aTaskFromAnotherHooksAfterCommitIsRun() {
    catalog.addListener(OpenTransaction.LISTENER);
    new TransactionTemplate(catalog).executeWithoutResult(status -> afterCommit(this::announce));

    assertThat(announcedAfterCommit.getCount()).isZero();
  }

  @Test
  void aJoinedTransactionThatHasYetToEndIsNotTakenForALaterOne() {
    orders.open = 1;
    catalog.addListener(OpenTransaction.LISTENER);
    new TransactionTemplate(orders)
        .executeWithoutResult(
            joined -> {
              announce();
              afterCommit(() -> announceIn(orders, PROPAGATION_REQUIRES_NEW));
            });
    new TransactionTemplate(catalog).executeWithoutResult(status -> announce());
    long unannounced = announcedAfterCommit.getCount();
    orders.reallyCommit();

    assertThat(unannounced).isZero();
  }

  private static void afterCommit(Runnable step) {
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            step.run();
          }
        });
  }

  @Test
  void aTransactionThatSpringOnlyJoinedIsFollowedToItsRealCommit() {
    catalog.open = 1; // As when an app server has begun one through JTA.
    new TransactionTemplate(catalog).executeWithoutResult(status -> announce());
    catalog.reallyCommit();

    assertThat(announcedAfterCommit.getCount()).isZero();
  }

  @Test
  void aTransactionWhoseManagerTakesNoHooksIsFollowedToItsRealCommit() {
    catalog.setTransactionSynchronization(SYNCHRONIZATION_NEVER);
    app.run(
        context -> {
          announceIn(catalog, PROPAGATION_REQUIRES_NEW);

          assertThat(announcedAfterCommit.getCount()).isZero();
        });
  }

  @Test
  void aManagerThatTakesNoHooksAndIsNoBeanIsWatched() throws InterruptedException {
    catalog.setTransactionSynchronization(SYNCHRONIZATION_NEVER);
    announceIn(catalog, PROPAGATION_REQUIRES_NEW);

    assertThat(announcedAfterCommit.await(3, SECONDS)).isTrue();
  }

  @Test
  void aManagerThatTakesNoHooksIsWatchedAroundABeansTransaction() throws InterruptedException {
    catalog.setTransactionSynchronization(SYNCHRONIZATION_NEVER);
    orders.addListener(OpenTransaction.LISTENER);
    new TransactionTemplate(catalog)
        .executeWithoutResult(outer -> announceIn(orders, PROPAGATION_REQUIRES_NEW));

    assertThat(announcedAfterCommit.await(3, SECONDS)).isTrue();
  }

  /** As a message listener's transaction is, around a database's. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void suchATransactionIsForgottenHoweverItEnds(boolean commits) throws InterruptedException {
    orders.setTransactionSynchronization(SYNCHRONIZATION_NEVER);
    orders.addListener(OpenTransaction.LISTENER);
    catalog.addListener(OpenTransaction.LISTENER);
    Semaphore runs = new Semaphore(0);
    new TransactionTemplate(orders)
        .executeWithoutResult(
            message -> {
              new TransactionTemplate(catalog)
                  .executeWithoutResult(status -> Transactions.afterAny(runs::release));
              if (!commits) {
                message.setRollbackOnly();
              }
            });

    assertThat(runs.drainPermits()).isEqualTo(2);
    assertThat(runs.tryAcquire(1, SECONDS)).isFalse();
  }

  @Test
  void aBulkAppendIsRepeatedAtTheCommit() {
    ChangeLog changes = ChangeLog.origin();
    List<Key> keys = List.of(Key.of("a"), Key.of("b"));
    TransactionStatus transaction = catalog.getTransaction(null);
    changes.append(changes.head().offset() + 1, keys);
    var beforeCommit = changes.head();
    catalog.commit(transaction);

    assertThat(changes.read(beforeCommit).keys()).isEqualTo(keys);
  }

  private record Wrapper(PlatformTransactionManager real) implements PlatformTransactionManager {
    @Override
    public TransactionStatus getTransaction(TransactionDefinition definition) {
      return real.getTransaction(definition);
    }

    @Override
    public void commit(TransactionStatus status) {
      real.commit(status);
    }

    @Override
    public void rollback(TransactionStatus status) {
      real.rollback(status);
    }
  }

  /** Suspends and joins as the managers for JDBC, JPA and JTA do. */
  private static final class Database extends AbstractPlatformTransactionManager {
    final transient List<TransactionSynchronization> atRealEnd = new ArrayList<>();
    volatile boolean outermostCommitted;
    int open;

    void reallyCommit() {
      outermostCommitted = true;
      atRealEnd.forEach(hook -> hook.afterCompletion(TransactionSynchronization.STATUS_COMMITTED));
    }

    @Override
    protected Object doGetTransaction() {
      return this;
    }

    @Override
    protected boolean isExistingTransaction(Object transaction) {
      return open > 0;
    }

    @Override
    protected void doBegin(Object transaction, TransactionDefinition definition) {
      open++;
    }

    @Override
    protected Object doSuspend(Object transaction) {
      return this;
    }

    @Override
    protected void doResume(Object transaction, Object suspended) {}

    @Override
    protected void doCommit(DefaultTransactionStatus status) {
      outermostCommitted = --open == 0;
    }

    @Override
    protected void doRollback(DefaultTransactionStatus status) {
      open--;
    }

    @Override
    protected void registerAfterCompletionWithExistingTransaction(
        Object transaction, List<TransactionSynchronization> hooks) {
      atRealEnd.addAll(hooks);
    }
  }
}
