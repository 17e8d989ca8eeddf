package io.tailblame.spring.cache;

import java.util.Collection;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.util.ClassUtils;

/**
 * Finds out whether other instances may spell one cache's keys differently. A hash of an enum, or
 * the order of a set, differs from one JVM to the next. Their evictions would then name the wrong
 * key, so each of those must end all this instance's entries. Thread-safe.
 */
final class KeySpelling {
  /** An expression with none of these only reads properties and joins them. */
  private static final Pattern COMPUTES = Pattern.compile("(?i)hash|(?<!\\.get\\w{1,40})\\(");

  private static final Pattern LIKE_A_HASH = Pattern.compile("(?=[a-zA-Z]{0,40}\\d)[a-zA-Z\\d]{5}");

  private final String cache;
  private final AppAnnotations annotations;
  private final BooleanSupplier hasUsualGenerator;
  private volatile boolean mayDiffer;

  KeySpelling(String cache, AppAnnotations annotations, BooleanSupplier hasUsualGenerator) {
    this.cache = cache;
    this.annotations = annotations;
    this.hasUsualGenerator = hasUsualGenerator;
  }

  boolean mayDiffer() {
    return mayDiffer;
  }

  /** Takes a key that an annotation has made, and returns true for the first that is in doubt. */
  boolean findsDoubt(MethodInvocation call, CacheKey key) {
    if (mayDiffer
        || annotations.of(call).stream()
            .noneMatch(it -> it.getCacheNames().contains(cache) && isInDoubt(it, call, key))) {
      return false;
    }
    mayDiffer = true;
    return true;
  }

  private boolean isInDoubt(CacheOperation operation, MethodInvocation call, CacheKey key) {
    String expression = operation.getKey();
    boolean isGenerated = expression.isBlank();
    if (isGenerated && operation.getKeyGenerator().isBlank() && hasUsualGenerator.getAsBoolean()) {
      return false;
    }
    String text = key.spelling();
    if (text.contains(", ") && Stream.of(call.getArguments()).anyMatch(KeySpelling::isUnordered)) {
      return true;
    }
    // A generator is also given the bean and its class, whose hashes are their identities.
    boolean mayHash =
        isGenerated
            || (COMPUTES.matcher(expression).find()
                && !Stream.of(call.getArguments()).allMatch(KeySpelling::hashesAlike));
    return mayHash && LIKE_A_HASH.matcher(withoutWhatIsGiven(text, call)).find();
  }

  private static String withoutWhatIsGiven(String key, MethodInvocation call) {
    Class<?> type = ClassUtils.getUserClass(AppAnnotations.typeOf(call));
    String rest =
        key.replace(type.getName(), "")
            .replace(type.getSimpleName(), "")
            .replace(call.getMethod().getName(), "");
    for (Object argument : call.getArguments()) {
      for (String given : CacheKey.plainPartsOf(argument)) {
        int at = rest.indexOf(given);
        rest = at < 0 ? rest : rest.substring(0, at) + rest.substring(at + given.length());
      }
    }
    return rest;
  }

  private static boolean isUnordered(@Nullable Object argument) {
    Collection<?> members =
        argument instanceof Map<?, ?> map
            ? map.keySet()
            : argument instanceof Set<?> set ? set : List.of();
    return members.size() > 1;
  }

  private static boolean hashesAlike(@Nullable Object argument) {
    return argument == null
        || (CacheKey.isPlain(argument)
            && !(argument instanceof Enum || argument instanceof Currency));
  }
}
