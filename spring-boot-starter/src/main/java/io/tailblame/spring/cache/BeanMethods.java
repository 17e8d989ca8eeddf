package io.tailblame.spring.cache;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.asm.ClassReader;
import org.springframework.asm.ClassVisitor;
import org.springframework.asm.MethodVisitor;
import org.springframework.asm.Opcodes;
import org.springframework.asm.SpringAsmInfo;
import org.springframework.asm.Type;
import org.springframework.util.ClassUtils;

/** Reads the code of {@code Bean} methods, since to call a lazy one could have any effect. */
final class BeanMethods {
  private BeanMethods() {}

  /** Returns the classes that a method constructs itself, and that it could return. */
  static List<Class<?>> constructedBy(Method method) {
    Class<?> owner = method.getDeclaringClass();
    Set<String> names = new LinkedHashSet<>();
    ClassVisitor visitor =
        new ClassVisitor(SpringAsmInfo.ASM_VERSION) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access, String name, String type, String signature, String[] thrown) {
            if (!name.equals(method.getName()) || !type.equals(Type.getMethodDescriptor(method))) {
              return null;
            }
            return new MethodVisitor(api) {
              @Override
              public void visitTypeInsn(int opcode, String made) {
                if (opcode == Opcodes.NEW) {
                  names.add(Type.getObjectType(made).getClassName());
                }
              }
            };
          }
        };
    try (InputStream file = owner.getResourceAsStream(ClassUtils.getClassFileName(owner))) {
      new ClassReader(file).accept(visitor, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (IOException generated) {
      return List.of();
    }
    return names.stream()
        .flatMap(name -> load(name, owner))
        .filter(method.getReturnType()::isAssignableFrom)
        .toList();
  }

  private static Stream<Class<?>> load(String name, Class<?> beside) {
    try {
      return Stream.of(ClassUtils.forName(name, beside.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError absent) {
      return Stream.empty();
    }
  }
}
