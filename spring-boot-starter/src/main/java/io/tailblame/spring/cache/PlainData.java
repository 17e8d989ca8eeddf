package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;
import static org.springframework.util.ReflectionUtils.findMethod;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Registration;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.DefaultSerializers.TimestampSerializer;
import com.esotericsoftware.kryo.serializers.DefaultSerializers.URISerializer;
import com.esotericsoftware.kryo.serializers.DefaultSerializers.UUIDSerializer;
import com.esotericsoftware.kryo.serializers.FieldSerializer;
import com.esotericsoftware.kryo.serializers.JavaSerializer;
import com.esotericsoftware.kryo.util.DefaultClassResolver;
import com.esotericsoftware.kryo.util.DefaultInstantiatorStrategy;
import com.esotericsoftware.kryo.util.Pool;
import io.tailblame.Codec;
import io.tailblame.data.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.sql.Timestamp;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import org.objenesis.instantiator.ObjectInstantiator;
import org.objenesis.strategy.StdInstantiatorStrategy;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.util.ClassUtils;

/**
 * Turns plain data into bytes that only this process can read: records, beans, and the JDK's usual
 * values and collections. It throws for anything whose copy might differ. Thread-safe.
 */
final class PlainData implements Codec<Object> {
  /** An object that refers to itself passes this too. */
  private static final int MAX_DEPTH = 64;

  private static final int FIRST_CLASS_ID = 32;
  private static final int MAX_IDLE_KRYOS = 256;

  /** The JDK's classes that Kryo copies whole. It would drop the fields of their subclasses. */
  private static final Set<Class<?>> KNOWN =
      Set.of(
          BigDecimal.class,
          BigInteger.class,
          Currency.class,
          Date.class,
          java.sql.Date.class,
          Optional.class,
          ArrayList.class,
          LinkedList.class,
          HashSet.class,
          LinkedHashSet.class,
          TreeSet.class,
          HashMap.class,
          LinkedHashMap.class,
          TreeMap.class,
          Arrays.asList().getClass(),
          Collections.emptyList().getClass(),
          Collections.emptySet().getClass(),
          Collections.emptyMap().getClass(),
          Collections.singletonList(0).getClass(),
          List.of(0).getClass(),
          Set.of().getClass(),
          Set.of(0).getClass(),
          Map.of().getClass(),
          Map.of(0, 0).getClass());

  /** By default Kryo drops nanoseconds, a locale's script, and which of a repeated hour it is. */
  private static final Map<Class<?>, Supplier<Serializer<?>>> SPECIAL =
      Map.of(
          UUID.class, UUIDSerializer::new,
          URI.class, URISerializer::new,
          Timestamp.class, TimestampSerializer::new,
          Locale.class, JavaSerializer::new,
          ZonedDateTime.class, JavaSerializer::new);

  /** Each class that has been met. Its place here stands for it in the bytes. */
  private final CopyOnWriteArrayList<Class<?>> classes = new CopyOnWriteArrayList<>();

  private final Pool<SharedIds> idle =
      new Pool<>(true, false, MAX_IDLE_KRYOS) {
        @Override
        protected SharedIds create() {
          return new SharedIds();
        }
      };

  /** Also reads the bytes back, since a record's constructor may change what it is given. */
  @Override
  public byte[] encode(Object value) {
    byte[] bytes = write(value);
    if (!Arrays.equals(bytes, write(decode(bytes)))) {
      throw new IllegalArgumentException("its copy would differ");
    }
    return bytes;
  }

  @Override
  public Object decode(byte[] bytes) {
    return withKryo(kryo -> kryo.readClassAndObject(new Input(bytes)));
  }

  private byte[] write(Object value) {
    return withKryo(
        kryo -> {
          Output out = new Output(256, Value.MAX_BYTES);
          kryo.writeClassAndObject(out, value);
          return out.toBytes();
        });
  }

  /** A Kryo that has thrown is not used again. */
  private <T> T withKryo(Function<Kryo, T> use) {
    SharedIds ids = idle.obtain();
    T result = use.apply(ids.upToDate());
    idle.free(ids);
    return result;
  }

  /** One Kryo, which numbers classes as all the others do. */
  private final class SharedIds extends DefaultClassResolver {
    private final Kryo own = new Kryo(this, null);
    private int learned;

    SharedIds() {
      var constructors = new DefaultInstantiatorStrategy();
      own.setInstantiatorStrategy(
          new StdInstantiatorStrategy() {
            @Override
            @SuppressWarnings("unchecked")
            public <T> ObjectInstantiator<T> newInstantiatorOf(Class<T> type) {
              return isJdks(type)
                  ? constructors.newInstantiatorOf(type)
                  : super.newInstantiatorOf(type);
            }
          });
      own.setRegistrationRequired(false);
      own.setOptimizedGenerics(false);
      own.setMaxDepth(MAX_DEPTH);
    }

    Kryo upToDate() {
      while (learned < classes.size()) {
        own.getRegistration(classes.get(learned++));
      }
      return own;
    }

    @Override
    @SuppressWarnings("rawtypes")
    public Registration registerImplicit(Class type) {
      Serializer<?> serializer = serializerFor(own, type);
      classes.addIfAbsent(type);
      return register(new Registration(type, serializer, FIRST_CLASS_ID + classes.indexOf(type)));
    }
  }

  private static Serializer<?> serializerFor(Kryo kryo, Class<?> type) {
    Supplier<Serializer<?>> special = SPECIAL.get(type);
    if (special != null) {
      return special.get();
    }
    if (type.isRecord()) {
      return new ExactCopies.OfRecord(type);
    }
    if (type == List.of().getClass()) {
      return new ExactCopies.OfUnmodifiableList();
    }
    if (KNOWN.contains(type)
        || type.isArray()
        || type.isEnum()
        || type.getPackageName().equals("java.time")) {
      return kryo.getDefaultSerializer(type);
    }
    if (!isBean(type)) {
      throw new IllegalArgumentException(type.getName() + " is not plain data");
    }
    var everyField = new FieldSerializer.FieldSerializerConfig();
    everyField.setSerializeTransient(true);
    everyField.setIgnoreSyntheticFields(false);
    boolean hasEquals =
        requireNonNull(findMethod(type, "equals", Object.class)).getDeclaringClass()
            != Object.class;
    if (!hasEquals && !isEntity(type)) {
      throw new IllegalArgumentException(
          type.getName()
              + " has no equals, so no copy would equal it. Give it one, or make it a record");
    }
    Constants constants = new Constants(type);
    return new FieldSerializer<Object>(kryo, type, everyField) {
      @Override
      @SuppressWarnings("unchecked")
      public void write(Kryo writer, Output out, Object bean) {
        constants.refuse(bean);
        if (!hasEquals && writer.getGraphContext().put(bean, true) != null) {
          throw new IllegalArgumentException("it holds one " + type.getName() + " twice");
        }
        super.write(writer, out, bean);
      }
    };
  }

  /** JPA makes these anew in each session, so no app relies on their identity. */
  private static boolean isEntity(Class<?> type) {
    MergedAnnotations marks = MergedAnnotations.from(type);
    return marks.isPresent("jakarta.persistence.Entity")
        || marks.isPresent("jakarta.persistence.Embeddable");
  }

  /** Lazy collections, proxies and singletons are more than their fields. */
  private static boolean isBean(Class<?> type) {
    Class<?> base = type;
    while (base != null && !isJdks(base)) {
      base = base.getSuperclass();
    }
    return base == Object.class
        && type != base
        && !Collection.class.isAssignableFrom(type)
        && !Map.class.isAssignableFrom(type)
        && !type.getName().contains(ClassUtils.CGLIB_CLASS_SEPARATOR)
        && findMethod(type, "writeReplace") == null
        && findMethod(type, "readResolve") == null;
  }

  private static boolean isJdks(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }
}
