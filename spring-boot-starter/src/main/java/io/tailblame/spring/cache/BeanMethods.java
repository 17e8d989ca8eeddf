package io.tailblame.spring.cache;

import java.lang.reflect.Method;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.springframework.asm.MethodVisitor;
import org.springframework.asm.Opcodes;
import org.springframework.asm.SpringAsmInfo;
import org.springframework.asm.Type;

/** What the code of a {@code Bean} method shows. */
final class BeanMethods extends MethodVisitor {
  private final Set<String> constructed = new LinkedHashSet<>();
  private final Set<String> usedStatically = new LinkedHashSet<>();

  private BeanMethods(Method method) {
    super(SpringAsmInfo.ASM_VERSION);
    var unused =
        Bytecode.visit(
            method.getDeclaringClass(), method.getName(), Type.getMethodDescriptor(method), this);
  }

  /** Returns the classes that a method constructs itself, and that it could return. */
  static List<Class<?>> constructedBy(Method method) {
    return load(new BeanMethods(method).constructed, method)
        .filter(method.getReturnType()::isAssignableFrom)
        .toList();
  }

  /** Returns the classes whose static fields or methods a method uses. */
  static List<Class<?>> usedStaticallyBy(Method method) {
    return load(new BeanMethods(method).usedStatically, method).toList();
  }

  private static Stream<Class<?>> load(Set<String> names, Method beside) {
    return names.stream().flatMap(name -> Bytecode.load(name, beside.getDeclaringClass()));
  }

  @Override
  public void visitTypeInsn(int opcode, String made) {
    if (opcode == Opcodes.NEW) {
      constructed.add(made);
    }
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String type) {
    if (opcode == Opcodes.GETSTATIC || opcode == Opcodes.PUTSTATIC) {
      usedStatically.add(owner);
    }
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String type, boolean ofInterface) {
    if (opcode == Opcodes.INVOKESTATIC) {
      usedStatically.add(owner);
    }
  }
}
