package io.tailblame.spring.cache;

import com.github.benmanes.caffeine.cache.Cache;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.util.ReflectionUtils;

/**
 * The native caches that the app keeps in fields. Caffeine has no hook for an eviction of a key
 * that it lacks, so nothing can hear what the app does with those. Immutable once made.
 */
final class HeldStores {
  /** A bean's field, a member of that, and a field of that member. */
  private static final int MAX_DEPTH = 3;

  private static final int MAX_MEMBERS = 1000;
  private static final Pattern LIBRARIES =
      Pattern.compile(
          "(javax?|jdk|sun|jakarta|com\\.(sun|github\\.benmanes|zaxxer)|io\\.micrometer|org\\.(springframework|apache|hibernate))\\..*");

  /** The name of a field that leads to each. */
  private final IdentityHashMap<Object, String> fields = new IdentityHashMap<>();

  /** Looks in every bean, and in the static fields of the classes that made the manager. */
  HeldStores(ConfigurableListableBeanFactory beans, String manager) {
    for (String name : beans.getSingletonNames()) {
      Object bean = beans.isCurrentlyInCreation(name) ? null : beans.getSingleton(name);
      if (bean != null) {
        Object target = AopProxyUtils.getSingletonTarget(bean);
        search(target == null ? bean : target, null, MAX_DEPTH);
      }
    }
    Method maker =
        beans.getMergedBeanDefinition(manager) instanceof RootBeanDefinition it
            ? it.getResolvedFactoryMethod()
            : null;
    if (maker != null) {
      searchFields(maker.getDeclaringClass(), null, MAX_DEPTH);
      BeanMethods.usedStaticallyBy(maker).forEach(type -> searchFields(type, null, MAX_DEPTH));
    }
  }

  @Nullable String fieldOf(Object store) {
    return fields.get(store);
  }

  private void search(@Nullable Object held, @Nullable String field, int depth) {
    if (held == null
        || held instanceof ServedStore
        || held instanceof CaffeineStore
        || held instanceof MapStore) {
      return;
    }
    if (field != null && (held instanceof Cache || held instanceof ConcurrentHashMap)) {
      fields.put(held, field);
    }
    if (depth > 0) {
      membersOf(held).forEach(member -> search(member, field, depth - 1));
      searchFields(held.getClass(), held, depth);
    }
  }

  /** Only the JDK's collections are known to run none of the app's code. */
  private static List<?> membersOf(Object held) {
    if (!held.getClass().getName().startsWith("java.util.")) {
      return List.of();
    }
    try {
      Collection<?> members =
          held instanceof Map<?, ?> map
              ? map.values()
              : held instanceof Collection<?> all ? all : List.of();
      return members.stream().limit(MAX_MEMBERS).toList();
    } catch (RuntimeException inUse) {
      return List.of();
    }
  }

  /** Takes no owner for the static fields alone. */
  private void searchFields(Class<?> type, @Nullable Object owner, int depth) {
    for (Class<?> each = type;
        each != null && !LIBRARIES.matcher(each.getName()).matches();
        each = each.getSuperclass()) {
      for (Field field : declaredBy(each)) {
        boolean isStatic = Modifier.isStatic(field.getModifiers());
        if (!field.getType().isPrimitive()
            && (isStatic ? depth == MAX_DEPTH : owner != null)
            && field.trySetAccessible()) {
          search(
              ReflectionUtils.getField(field, owner),
              each.getName() + '.' + field.getName(),
              depth - 1);
        }
      }
    }
  }

  private static List<Field> declaredBy(Class<?> type) {
    try {
      return List.of(type.getDeclaredFields());
    } catch (LinkageError ofAnAbsentClass) {
      return List.of();
    }
  }
}
