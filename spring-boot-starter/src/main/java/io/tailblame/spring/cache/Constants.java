package io.tailblame.spring.cache;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.springframework.util.ReflectionUtils;

/** The constants of a class's own kind, which apps compare with {@code ==}. Thread-safe. */
final class Constants {
  private final List<Field> fields = new ArrayList<>();

  Constants(Class<?> type) {
    ReflectionUtils.doWithFields(
        type,
        fields::add,
        it ->
            Modifier.isStatic(it.getModifiers())
                && it.getType().isAssignableFrom(type)
                && it.trySetAccessible());
  }

  /** Throws if an object is one of them. */
  @SuppressWarnings("ReferenceEquality")
  void refuse(Object value) {
    for (Field field : fields) {
      if (ReflectionUtils.getField(field, null) == value) {
        throw new IllegalArgumentException(
            "it holds the constant " + field.getDeclaringClass().getName() + '.' + field.getName());
      }
    }
  }
}
