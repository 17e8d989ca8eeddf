package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.support.AopUtils;
import org.springframework.context.expression.MethodBasedEvaluationContext;
import org.springframework.core.DefaultParameterNameDiscoverer;
import org.springframework.expression.spel.ExpressionState;
import org.springframework.expression.spel.SpelNode;
import org.springframework.expression.spel.ast.CompoundExpression;
import org.springframework.expression.spel.ast.Elvis;
import org.springframework.expression.spel.ast.InlineList;
import org.springframework.expression.spel.ast.Literal;
import org.springframework.expression.spel.ast.MethodReference;
import org.springframework.expression.spel.ast.NullLiteral;
import org.springframework.expression.spel.ast.OpEQ;
import org.springframework.expression.spel.ast.OpNE;
import org.springframework.expression.spel.ast.Operator;
import org.springframework.expression.spel.ast.OperatorNot;
import org.springframework.expression.spel.ast.PropertyOrFieldReference;
import org.springframework.expression.spel.ast.Ternary;
import org.springframework.expression.spel.ast.VariableReference;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.expression.spel.support.StandardEvaluationContext;

/**
 * Evaluates those of a call's expressions that need none of the app's code: literals, variables,
 * their {@link PlainGetters}, and operators on plain values. It belongs to the call's thread.
 */
final class PlainExpressions {
  private static final PlainGetters GETTERS = new PlainGetters();
  private static final Map<String, SpelNode> PARSED = new ConcurrentHashMap<>();

  private final StandardEvaluationContext context;
  private boolean hasResult;

  /** In the middle of a method, its arguments' properties may be yet to change. */
  static PlainExpressions midway(MethodInvocation call) {
    return new PlainExpressions(call, /* readsProperties= */ false);
  }

  static PlainExpressions withNoResult(MethodInvocation call) {
    return new PlainExpressions(call, /* readsProperties= */ true);
  }

  static PlainExpressions with(MethodInvocation call, @Nullable Object result) {
    PlainExpressions expressions = withNoResult(call);
    expressions.context.setVariable("result", result);
    expressions.hasResult = true;
    return expressions;
  }

  private PlainExpressions(MethodInvocation call, boolean readsProperties) {
    Class<?> type = AopProxyUtils.ultimateTargetClass(requireNonNull(call.getThis()));
    Method method =
        Proxy.isProxyClass(type)
            ? call.getMethod()
            : AopUtils.getMostSpecificMethod(call.getMethod(), type);
    // Spring spreads variable arguments, so the last parameter may mean only its first element.
    boolean spreads = call.getMethod().isVarArgs() || method.isVarArgs();
    context =
        new MethodBasedEvaluationContext(
            null, method, call.getArguments(), new DefaultParameterNameDiscoverer()) {
          @Override
          public @Nullable Object lookupVariable(String name) {
            Object value = super.lookupVariable(name);
            if ((name.equals("result") && !hasResult)
                || (spreads && value != null && value.getClass().isArray())) {
              throw new IllegalStateException(name + " is not known");
            }
            return value;
          }
        };
    context.setPropertyAccessors(readsProperties ? List.of(GETTERS) : List.of());
    context.setMethodResolvers(readsProperties ? List.of(GETTERS) : List.of());
  }

  /** Returns null if the value cannot be known in this way. */
  @Nullable Object valueOf(String expression) {
    try {
      SpelNode tree =
          PARSED.computeIfAbsent(
              expression, it -> new SpelExpressionParser().parseRaw(it).getAST());
      return runsNoCode(tree) ? valueOf(tree) : null;
    } catch (RuntimeException unknown) {
      return null;
    }
  }

  private @Nullable Object valueOf(SpelNode node) {
    return node.getValue(new ExpressionState(context));
  }

  private boolean runsNoCode(SpelNode node) {
    List<SpelNode> children =
        IntStream.range(0, node.getChildCount()).mapToObj(node::getChild).toList();
    if (!children.stream().allMatch(this::runsNoCode)) {
      return false;
    }
    if (node instanceof VariableReference) {
      return !node.toStringAST().matches("#root|#this");
    }
    if (node instanceof Literal
        || node instanceof PropertyOrFieldReference
        || (node instanceof MethodReference && children.isEmpty())
        || node instanceof CompoundExpression
        || node instanceof InlineList) {
      return true;
    }
    if ((node instanceof OpEQ || node instanceof OpNE)
        && children.stream().anyMatch(NullLiteral.class::isInstance)) {
      return true;
    }
    // An operator may compare or print its operands.
    return (node instanceof Operator
            || node instanceof OperatorNot
            || node instanceof Ternary
            || node instanceof Elvis)
        && children.stream().map(this::valueOf).allMatch(it -> it == null || CacheKey.isPlain(it));
  }
}
