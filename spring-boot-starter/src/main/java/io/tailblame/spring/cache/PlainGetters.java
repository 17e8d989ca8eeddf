package io.tailblame.spring.cache;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.asm.ClassReader;
import org.springframework.asm.ClassVisitor;
import org.springframework.asm.ClassWriter;
import org.springframework.asm.Label;
import org.springframework.asm.MethodVisitor;
import org.springframework.asm.Opcodes;
import org.springframework.asm.SpringAsmInfo;
import org.springframework.asm.Type;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.core.convert.TypeDescriptor;
import org.springframework.expression.AccessException;
import org.springframework.expression.EvaluationContext;
import org.springframework.expression.MethodExecutor;
import org.springframework.expression.MethodResolver;
import org.springframework.expression.PropertyAccessor;
import org.springframework.expression.TypedValue;
import org.springframework.expression.spel.support.ReflectiveMethodResolver;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.StringUtils;

/**
 * Reads a property from its field, if that is public or its getter's bytecode only returns it. No
 * getter is called, so no proxy is loaded and nothing is locked. Thread-safe.
 */
final class PlainGetters implements PropertyAccessor, MethodResolver {
  /** The length of {@code aload_0, getfield, return}. */
  private static final int GETTER_BYTES = 5;

  private static final String CALL = "()";

  private static final ClassValue<Map<String, Optional<Field>>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Optional<Field>> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  @Override
  public Class<?> @Nullable [] getSpecificTargetClasses() {
    return null;
  }

  @Override
  public boolean canRead(EvaluationContext context, @Nullable Object target, String name) {
    return fieldOf(target, name).isPresent();
  }

  @Override
  public TypedValue read(EvaluationContext context, @Nullable Object target, String name) {
    Field field = fieldOf(target, name).orElseThrow();
    Object value = ReflectionUtils.getField(field, target);
    boolean isUnset =
        value == null
            || (field.getType().isPrimitive() && value instanceof Number it && it.longValue() == 0);
    if (isUnset && isId(field)) {
      throw new IllegalStateException("JPA may give the id during the commit");
    }
    return new TypedValue(value);
  }

  @Override
  public boolean canWrite(EvaluationContext context, @Nullable Object target, String name) {
    return false;
  }

  @Override
  public void write(
      EvaluationContext context, @Nullable Object target, String name, @Nullable Object value)
      throws AccessException {
    throw new AccessException("properties are only read");
  }

  /** Takes a call with no arguments. The JDK's plain values have none of the app's code. */
  @Override
  public @Nullable MethodExecutor resolve(
      EvaluationContext context, Object target, String name, List<TypeDescriptor> arguments)
      throws AccessException {
    if (CacheKey.isPlain(target) && !(target instanceof Enum)) {
      return new ReflectiveMethodResolver().resolve(context, target, name, arguments);
    }
    return canRead(context, target, name + CALL)
        ? (in, of, none) -> read(in, of, name + CALL)
        : null;
  }

  private static Optional<Field> fieldOf(@Nullable Object target, String property) {
    return target == null || target instanceof Class
        ? Optional.empty()
        : FIELDS
            .get(target.getClass())
            .computeIfAbsent(
                property,
                it ->
                    find(target.getClass(), it)
                        .filter(
                            field ->
                                !mayChangeAtFlush(target.getClass(), field)
                                    && field.trySetAccessible()));
  }

  /** JPA runs an entity's callbacks during the commit. */
  private static boolean mayChangeAtFlush(Class<?> type, Field field) {
    return MergedAnnotations.from(type).isPresent("jakarta.persistence.Entity") && !isId(field);
  }

  private static boolean isId(Field field) {
    return MergedAnnotations.from(field).isPresent("jakarta.persistence.Id");
  }

  /** Looks in the order that Spring's own accessor does. */
  private static Optional<Field> find(Class<?> type, String property) {
    if (property.endsWith(CALL)) {
      return Optional.ofNullable(ClassUtils.getMethodIfAvailable(type, property.replace(CALL, "")))
          .flatMap(PlainGetters::returnedBy);
    }
    String suffix = StringUtils.capitalize(property);
    Optional<Method> getter =
        Stream.of("get" + property, "get" + suffix, "is" + property, "is" + suffix, property)
            .map(name -> ClassUtils.getMethodIfAvailable(type, name))
            .filter(Objects::nonNull)
            .findFirst();
    return getter.isPresent()
        ? getter.flatMap(PlainGetters::returnedBy)
        : Optional.ofNullable(ReflectionUtils.findField(type, property))
            .filter(field -> Modifier.isPublic(field.getModifiers()));
  }

  private static Optional<Field> returnedBy(Method getter) {
    Class<?> owner = getter.getDeclaringClass();
    List<String> read = new ArrayList<>();
    Label end = new Label();
    // The method is copied to a writer, which measures it.
    ClassVisitor visitor =
        new ClassVisitor(SpringAsmInfo.ASM_VERSION, new ClassWriter(0)) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access, String name, String type, String signature, String[] thrown) {
            if (!name.equals(getter.getName()) || !type.equals(Type.getMethodDescriptor(getter))) {
              return null;
            }
            return new MethodVisitor(api, super.visitMethod(access, name, type, null, null)) {
              @Override
              public void visitFieldInsn(int opcode, String holder, String field, String of) {
                super.visitFieldInsn(opcode, holder, field, of);
                if (opcode == Opcodes.GETFIELD) {
                  read.add(field);
                }
              }

              @Override
              public void visitMaxs(int stack, int locals) {
                visitLabel(end);
              }
            };
          }
        };
    try (InputStream file = owner.getResourceAsStream(ClassUtils.getClassFileName(owner))) {
      new ClassReader(file).accept(visitor, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (IOException generated) {
      return Optional.empty();
    }
    return read.size() == 1 && end.getOffset() == GETTER_BYTES
        ? Optional.ofNullable(ReflectionUtils.findField(owner, read.get(0)))
        : Optional.empty();
  }
}
