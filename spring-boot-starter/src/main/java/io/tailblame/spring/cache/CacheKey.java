package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;
import static org.springframework.util.ReflectionUtils.findField;
import static org.springframework.util.ReflectionUtils.findMethod;
import static org.springframework.util.ReflectionUtils.getField;
import static org.springframework.util.ReflectionUtils.makeAccessible;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.interceptor.SimpleKey;
import org.springframework.util.ClassUtils;
import org.springframework.util.ObjectUtils;

/**
 * A key of Spring's, spelt as text: <code>{17}</code> for one argument, <code>{17}de,EUR</code> for
 * three. The first argument is the key's group, so that a trigger can name it.
 *
 * <p>Equal keys have the same {@code change} in every process. Unequal keys may share their text,
 * as {@code 17} and {@code "17"} do, so each entry also holds the key itself.
 *
 * @param change what the change table must say to evict it
 * @param id its first part, if that is a plain value, as a column's is
 */
record CacheKey(Object original, String text, String change, @Nullable Object id) {
  static final String EVERY_KEY = "{}*";

  /** Other processes could not spell these keys, so evicting one evicts them all. */
  private static final String UNSPELT = "{?}";

  private static final int MAX_PART_CHARS = 120;
  private static final Set<Class<?>> SPELT =
      Set.of(
          String.class,
          UUID.class,
          BigInteger.class,
          BigDecimal.class,
          Locale.class,
          Currency.class);

  /** The fields that decide whether two keys of a class are equal, or none if that is not known. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (type == SimpleKey.class) {
            return List.of(field(type, "params"));
          }
          // The equals that the compiler writes is final.
          boolean byComponents =
              type.isRecord()
                  && Modifier.isFinal(
                      requireNonNull(findMethod(type, "equals", Object.class)).getModifiers());
          return byComponents ? fieldsOfRecord(type) : List.of();
        }
      };

  static CacheKey of(Object key) {
    List<?> parts = partsOf(key);
    boolean whole = parts == null || parts.isEmpty();
    Object first = parts == null || whole ? key : parts.get(0);
    String group = spell(first);
    String rest = parts == null || whole ? "" : spell(parts.subList(1, parts.size()));
    if (group == null || rest == null) {
      String braces = group == null ? UNSPELT : braces(group);
      return new CacheKey(
          key, braces + '#' + key.hashCode(), braces + '*', isPlain(first) ? first : null);
    }
    String text = braces(group) + tidy(group.contains("}") ? group + rest : rest);
    return new CacheKey(key, text, text, isPlain(first) ? first : null);
  }

  /** Returns whether every process spells it alike, so that it can be evicted singly. */
  boolean isSpelt() {
    return !change.endsWith("*");
  }

  /** Returns the text from which its change is made. */
  String spelling() {
    String whole = spell(original);
    return whole != null ? whole : spellPlain(id);
  }

  /** Returns how each plain value in an argument is spelt. */
  static List<String> plainPartsOf(@Nullable Object argument) {
    if (argument == null || isPlain(argument)) {
      return List.of(spellPlain(argument));
    }
    List<?> parts = isMadeOfPlain(argument) ? partsOf(argument) : null;
    return parts == null
        ? List.of()
        : parts.stream().flatMap(it -> plainPartsOf(it).stream()).toList();
  }

  /** Returns the change that names each key whose first part is this column's value. */
  static String groupOf(String id) {
    return braces(id) + '*';
  }

  /** Returns the key that an operator means, who may have typed just an argument. */
  static String meantBy(String typed) {
    int end = typed.indexOf('}');
    if (!typed.startsWith("{") || end < 0) {
      return braces(typed);
    }
    boolean isTidy = typed.chars().allMatch(c -> c > ' ' && c <= '~');
    return isTidy ? typed : braces(typed.substring(1, end));
  }

  /** A group ends at its first closing brace, in a trigger's row too. */
  private static String braces(String id) {
    String group = id.contains("}") ? id.substring(0, id.indexOf('}')) : id;
    return '{' + (group.isEmpty() ? "_" : tidy(group)) + '}';
  }

  /** Returns whether a key can be spelt with no call of the app's code, such as its own list's. */
  static boolean isMadeOfPlain(@Nullable Object key) {
    if (key == null || isPlain(key)) {
      return true;
    }
    boolean mayBeApps = key instanceof List && key.getClass() != ArrayList.class;
    List<?> parts = mayBeApps ? null : partsOf(key);
    return parts != null && parts.stream().allMatch(CacheKey::isMadeOfPlain);
  }

  static boolean isPlain(@Nullable Object part) {
    return part != null
        && (part instanceof Enum
            || SPELT.contains(part.getClass())
            || ClassUtils.isPrimitiveWrapper(part.getClass())
            || part.getClass().getPackageName().equals("java.time"));
  }

  static String spellPlain(@Nullable Object part) {
    return part instanceof Enum<?> constant ? constant.name() : String.valueOf(part);
  }

  private static @Nullable String spell(@Nullable Object part) {
    if (part == null || isPlain(part)) {
      return spellPlain(part);
    }
    List<?> parts = partsOf(part);
    if (parts == null) {
      return null;
    }
    StringJoiner text = new StringJoiner(",");
    for (Object each : parts) {
      String spelt = spell(each);
      if (spelt == null) {
        return null;
      }
      text.add(spelt);
    }
    return text.toString();
  }

  private static @Nullable List<?> partsOf(Object key) {
    if (key instanceof List<?> list) {
      return list;
    }
    if (key.getClass().isArray()) {
      return Arrays.asList(ObjectUtils.toObjectArray(key));
    }
    List<Field> fields = FIELDS.get(key.getClass());
    if (key.getClass() == SimpleKey.class) {
      return partsOf(requireNonNull(getField(fields.get(0), key)));
    }
    return fields.isEmpty() ? null : fields.stream().map(field -> getField(field, key)).toList();
  }

  /** Leaves text that is short, is no wildcard, and fits any database. */
  private static String tidy(String text) {
    StringBuilder tidied = new StringBuilder();
    for (int i = 0; i < Math.min(text.length(), MAX_PART_CHARS); i++) {
      char c = text.charAt(i);
      if (c > ' ' && c <= '~' && c != '}' && c != '*') {
        tidied.append(c);
      }
    }
    return tidied.length() == text.length() ? text : tidied + "#" + text.hashCode();
  }

  static List<Field> fieldsOfRecord(Class<?> type) {
    return Stream.of(type.getRecordComponents()).map(it -> field(type, it.getName())).toList();
  }

  private static Field field(Class<?> type, String name) {
    Field field = requireNonNull(findField(type, name));
    makeAccessible(field);
    return field;
  }
}
