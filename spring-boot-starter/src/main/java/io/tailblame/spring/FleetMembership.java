package io.tailblame.spring;

import io.tailblame.Tailblame;
import io.tailblame.time.Tasks;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;

/**
 * Joins the {@link Fleet} as soon as its cache has been made, and leaves just before that closes.
 * So whatever a bean invalidates reaches the other servers, even as the bean is made or destroyed.
 */
final class FleetMembership implements DestructionAwareBeanPostProcessor, DisposableBean {
  private final ConfigurableListableBeanFactory beans;
  private volatile @Nullable Fleet fleet;

  FleetMembership(ConfigurableListableBeanFactory beans) {
    this.beans = beans;
  }

  /** Of several caches, only the one that Spring gives to the fleet's own bean joins. */
  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (bean instanceof Tailblame cache
        && beans.containsBeanDefinition("tailblameFleet")
        && beans.getBeanNamesForType(Tailblame.class, true, false).length == 1) {
      beans.registerDependentBean("tailblameMemory", name);
      var unused =
          join(cache, beans.getBean(TailblameProperties.class), beans.getBean(ServerMemory.class));
    }
    return bean;
  }

  /** Does nothing more if it has joined. */
  synchronized Fleet join(Tailblame cache, TailblameProperties properties, ServerMemory memory) {
    Fleet joined = fleet;
    if (joined == null) {
      memory.claimName();
      joined =
          Tasks.callOnOwnThread(() -> new Fleet(cache.engine(), properties, memory.policyFile()));
      fleet = joined;
    }
    return joined;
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
