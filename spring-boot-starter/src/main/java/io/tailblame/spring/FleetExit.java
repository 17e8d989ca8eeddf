package io.tailblame.spring;

import io.tailblame.Tailblame;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;

/**
 * Leaves the {@link Fleet} just before its cache closes. By then Spring has destroyed every bean
 * that uses the cache, so their last invalidations reach the other servers.
 */
final class FleetExit implements DestructionAwareBeanPostProcessor, DisposableBean {
  private volatile @Nullable Fleet fleet;

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof Fleet joined) {
      fleet = joined;
    }
    return bean;
  }

  @Override
  public boolean requiresDestruction(Object bean) {
    return bean instanceof Tailblame;
  }

  @Override
  public void postProcessBeforeDestruction(Object bean, String name) {
    Fleet joined = fleet;
    if (joined != null && bean instanceof Tailblame cache && joined.isOf(cache.engine())) {
      joined.close();
    }
  }

  /** Is for a cache that Spring does not destroy. */
  @Override
  public void destroy() {
    Fleet joined = fleet;
    if (joined != null) {
      joined.close();
    }
  }
}
