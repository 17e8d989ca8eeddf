package io.tailblame.spring.cache;

import static org.springframework.util.ReflectionUtils.getField;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import io.tailblame.Part;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import org.springframework.beans.BeanUtils;

/** Serializers for the classes whose copies would behave differently with Kryo's own. */
final class ExactCopies {
  private ExactCopies() {}

  /** Kryo's calls the accessors, and one of those may fill in a default. */
  static final class OfRecord extends Serializer<Object> {
    private final List<Field> fields;
    private final Constructor<?> constructor;
    private final Constants constants;

    OfRecord(Class<?> type) {
      fields = CacheKey.fieldsOfRecord(type);
      constants = new Constants(type);
      try {
        constructor =
            type.getDeclaredConstructor(
                fields.stream().map(Field::getType).toArray(Class<?>[]::new));
      } catch (NoSuchMethodException e) {
        throw new IllegalArgumentException(type.getName() + " has no canonical constructor", e);
      }
    }

    @Override
    public void write(Kryo kryo, Output out, Object record) {
      constants.refuse(record);
      if (record instanceof Part<?> part) {
        var unused = part.isLeftOut(); // A part must know that it was read.
      }
      fields.forEach(field -> kryo.writeClassAndObject(out, getField(field, record)));
    }

    @Override
    public Object read(Kryo kryo, Input in, Class<?> type) {
      return BeanUtils.instantiateClass(constructor, readMany(kryo, in, fields.size()));
    }
  }

  /** {@code List.of} and {@code Stream.toList} share a class, but only the latter takes null. */
  static final class OfUnmodifiableList extends Serializer<List<?>> {
    @Override
    public void write(Kryo kryo, Output out, List<?> list) {
      out.writeBoolean(takesNull(list));
      out.writeVarInt(list.size(), true);
      list.forEach(element -> kryo.writeClassAndObject(out, element));
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean takesNull(List<?> list) {
      return list.stream().anyMatch(element -> element == null) || List.copyOf(list) != list;
    }

    @Override
    public List<?> read(Kryo kryo, Input in, Class<? extends List<?>> type) {
      boolean takesNull = in.readBoolean();
      Object[] elements = readMany(kryo, in, in.readVarInt(true));
      return takesNull ? Arrays.stream(elements).toList() : List.of(elements);
    }
  }

  private static Object[] readMany(Kryo kryo, Input in, int count) {
    Object[] values = new Object[count];
    Arrays.setAll(values, i -> kryo.readClassAndObject(in));
    return values;
  }
}
