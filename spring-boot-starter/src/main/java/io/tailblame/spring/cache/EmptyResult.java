package io.tailblame.spring.cache;

import java.lang.reflect.Method;
import org.springframework.asm.Handle;
import org.springframework.asm.Label;
import org.springframework.asm.MethodVisitor;
import org.springframework.asm.Opcodes;
import org.springframework.asm.SpringAsmInfo;
import org.springframework.asm.Type;

/**
 * Proves from its code that a method gives only null or an empty {@code Optional}, unless it
 * throws. It watches each instruction that can leave an object for a return to take.
 */
final class EmptyResult extends MethodVisitor {
  private boolean isEmptyOnTop;
  private boolean mayGiveValue;

  private EmptyResult() {
    super(SpringAsmInfo.ASM_VERSION);
  }

  static boolean isCertain(Method method) {
    EmptyResult code = new EmptyResult();
    return Bytecode.visit(
            method.getDeclaringClass(), method.getName(), Type.getMethodDescriptor(method), code)
        && !code.mayGiveValue;
  }

  @Override
  public void visitInsn(int opcode) {
    boolean returns = opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN;
    mayGiveValue |= returns && !(opcode == Opcodes.ARETURN && isEmptyOnTop);
    isEmptyOnTop = opcode == Opcodes.ACONST_NULL;
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String name, String type, boolean ofInterface) {
    isEmptyOnTop = owner.equals("java/util/Optional") && name.equals("empty");
  }

  @Override
  public void visitTypeInsn(int opcode, String type) {
    isEmptyOnTop &= opcode == Opcodes.CHECKCAST;
  }

  /** A jump may come here with another value. */
  @Override
  public void visitLabel(Label label) {
    isEmptyOnTop = false;
  }

  @Override
  public void visitJumpInsn(int opcode, Label label) {
    isEmptyOnTop = false;
  }

  @Override
  public void visitVarInsn(int opcode, int variable) {
    isEmptyOnTop = false;
  }

  @Override
  public void visitFieldInsn(int opcode, String owner, String name, String type) {
    isEmptyOnTop = false;
  }

  @Override
  public void visitLdcInsn(Object value) {
    isEmptyOnTop = false;
  }

  @Override
  public void visitIntInsn(int opcode, int operand) {
    isEmptyOnTop = false;
  }

  @Override
  public void visitInvokeDynamicInsn(String name, String type, Handle maker, Object... arguments) {
    isEmptyOnTop = false;
  }
}
