package io.tailblame.spring.cache;

import java.io.IOException;
import java.io.InputStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.asm.ClassReader;
import org.springframework.asm.ClassVisitor;
import org.springframework.asm.MethodVisitor;
import org.springframework.asm.Opcodes;
import org.springframework.asm.SpringAsmInfo;
import org.springframework.asm.Type;
import org.springframework.util.ClassUtils;

/** Reads the code of the app's methods, since to call one could have any effect. */
final class Bytecode {
  private Bytecode() {}

  /** Returns false if the class has no file, or has no code for such a method. */
  static boolean visit(Class<?> owner, String name, String descriptor, MethodVisitor code) {
    boolean[] found = {false};
    ClassVisitor methods =
        new ClassVisitor(SpringAsmInfo.ASM_VERSION) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access, String each, String type, String signature, String[] thrown) {
            boolean isIt =
                each.equals(name)
                    && type.equals(descriptor)
                    && (access & (Opcodes.ACC_ABSTRACT | Opcodes.ACC_NATIVE)) == 0;
            found[0] |= isIt;
            return isIt ? code : null;
          }
        };
    try (InputStream file = owner.getResourceAsStream(ClassUtils.getClassFileName(owner))) {
      new ClassReader(file).accept(methods, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return found[0];
    } catch (IOException | IllegalArgumentException generatedOrTooNew) {
      return false;
    }
  }

  /** Takes a class's name as code has it, and gives nothing if that class is absent. */
  static Stream<Class<?>> load(String name, Class<?> beside) {
    try {
      return Stream.of(
          ClassUtils.forName(Type.getObjectType(name).getClassName(), beside.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError absent) {
      return Stream.empty();
    }
  }
}
