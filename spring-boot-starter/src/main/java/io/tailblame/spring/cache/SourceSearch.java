package io.tailblame.spring.cache;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.springframework.asm.Handle;
import org.springframework.asm.MethodVisitor;
import org.springframework.asm.Opcodes;
import org.springframework.asm.SpringAsmInfo;
import org.springframework.asm.Type;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.core.BridgeMethodResolver;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Proves from its code that a cached method has no source: that it reads nothing outside this
 * process, as when it only returns null or a default, or throws. No backend's write can then
 * outdate a value that is put in its cache, and nothing could load that value again.
 */
final class SourceSearch extends MethodVisitor {
  private static final int MAX_METHODS = 32;

  /** Classes whose calls end in this process. An interface may have any code behind it. */
  private static final Pattern LOCAL =
      Pattern.compile(
          "java/(lang/(Object|String(Builder)?|Math|System|Boolean|Character|Byte|Short|Integer|Long|Float|Double|Enum|Record|\\w*(Exception|Error))"
              + "|(math|time(/format|/temporal)?)/\\w+|sql/(Date|Timestamp)|security/SecureRandom|io/PrintStream"
              + "|util/(Optional|Objects|Collections|Arrays|Date|Locale|Currency|UUID|Random"
              + "|concurrent/(ThreadLocalRandom|atomic/Atomic(Boolean|Integer|Long))))"
              + "|(org/slf4j|org/apache/logging/log4j|java/util/logging)/Logger|org/apache/commons/logging/Log|kotlin/jvm/internal/Intrinsics");

  /**
   * These may be made and added to, but one that is kept in a field may be filled from anywhere.
   */
  private static final Pattern COLLECTIONS =
      Pattern.compile("java/util/(concurrent/)?\\w*(List|Set|Map|Deque|Queue)");

  private final Class<?> bean;
  private final Set<String> seen = new HashSet<>();
  private final Set<Class<?>> made = new HashSet<>();
  private boolean mayHaveOne;
  private boolean callsUnseenCode;

  /** Whether it reads a field that may lead to another bean. */
  private boolean holdsAnObject;

  private SourceSearch(Class<?> bean) {
    super(SpringAsmInfo.ASM_VERSION);
    this.bean = bean;
  }

  /** Returns false only if a method of this class is seen to have no source. */
  static boolean mayHaveOne(Class<?> bean, Method declared) {
    Method method =
        BridgeMethodResolver.findBridgedMethod(ClassUtils.getMostSpecificMethod(declared, bean));
    SourceSearch search = new SourceSearch(bean);
    search.follow(method.getDeclaringClass(), method.getName(), Type.getMethodDescriptor(method));
    // An argument's getter cannot give a value to a method that returns none. A bean may put one.
    return search.mayHaveOne
        || (search.callsUnseenCode && (search.holdsAnObject || !EmptyResult.isCertain(method)));
  }

  private void follow(Class<?> owner, String name, String type) {
    if (!mayHaveOne
        && seen.add(owner.getName() + '.' + name + type)
        && (seen.size() > MAX_METHODS || !Bytecode.visit(owner, name, type, this))) {
      mayHaveOne = true;
    }
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String type, boolean ofInterface) {
    boolean isBound = opcode == Opcodes.INVOKESTATIC || opcode == Opcodes.INVOKESPECIAL;
    boolean fills = isBound || name.equals("add") || name.equals("put");
    if (LOCAL.matcher(owner).matches() || (fills && COLLECTIONS.matcher(owner).matches())) {
      mayHaveOne |= type.contains("java/util/function/");
      return;
    }
    Class<?> called =
        owner.startsWith("java") ? null : Bytecode.load(owner, bean).findAny().orElse(null);
    if (called != null && name.equals("<init>") && Throwable.class.isAssignableFrom(called)) {
      return;
    }
    if (called != null && (isBound || called == bean || isSettled(called))) {
      follow(called, name, type);
    } else if (isBound) {
      mayHaveOne = true;
    } else {
      callsUnseenCode = true;
    }
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    if (opcode == Opcodes.NEW) {
      Bytecode.load(type, bean).forEach(made::add);
    }
  }

  /** Returns whether its objects hold only what the method gave them, or the app's settings. */
  private boolean isSettled(Class<?> type) {
    return made.contains(type) || type.isAnnotationPresent(ConfigurationProperties.class);
  }

  /** A field may hold what another thread has read from a backend. */
  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String type) {
    boolean isRead =
        (opcode == Opcodes.GETFIELD || opcode == Opcodes.GETSTATIC)
            && !type.matches(".*/Log(ger)?;");
    holdsAnObject |= isRead && type.endsWith(";") && !type.equals("Ljava/lang/String;");
    mayHaveOne |=
        isRead
            && Bytecode.load(owner, bean)
                .map(it -> ReflectionUtils.findField(it, name))
                .noneMatch(field -> field != null && isSteady(field));
  }

  private boolean isSteady(Field field) {
    return Modifier.isFinal(field.getModifiers())
        || field.isAnnotationPresent(Value.class)
        || (!Modifier.isStatic(field.getModifiers()) && isSettled(field.getDeclaringClass()));
  }

  /** The JDK's code may call a lambda. */
  @Override
  public void visitInvokeDynamicInsn(String name, String type, Handle maker, Object... arguments) {
    mayHaveOne |= !maker.getOwner().equals("java/lang/invoke/StringConcatFactory");
  }
}
