package io.tailblame.server.config;

import io.tailblame.plugin.Setting;
import io.tailblame.sources.support.Reread;
import io.tailblame.sources.support.Secret;
import io.tailblame.sources.support.Shared;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One place in a YAML file, which may be absent. For one thread at a time.
 *
 * <pre>{@code
 * long goalNanos = top.get("goal").durationNanos();           // required
 * long windowNanos = top.get("window").or("5s").durationNanos();
 * }</pre>
 *
 * <p>Asking for a field is what makes it known, so there is no schema to keep in step. Names and
 * choices ignore case, and treat {@code -} and {@code _} alike.
 */
public final class Field implements Setting {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\$\\{|\\$\\{(?:(\\w+)})?");
  private static final Pattern SECRET_FILE = Pattern.compile("(?<!\\$)\\$\\{file:([^}]+)}");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d[\\d_]{0,30}\\.?\\d{0,30}|\\.\\d{1,30})([eE][+-]?\\d{1,2})?");

  private static final Shared<Supplier<String>> SECRET_FILES = new Shared<>();

  /** The value of a variable that is not known yet. It will do for a password or a secret. */
  static final String STAND_IN = "a-variable-that-is-not-set";

  /** What Java puts in place of the bytes of a variable that it cannot decode. */
  private static final char UNDECODED = '\ufffd';

  private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}\\p{N}_.-]+");

  /** With no space after its colon, a field can become part of the value before it. */
  private static final Pattern JOINED_FIELD = Pattern.compile("(\\s[\\w-]+:)\\S.*", Pattern.DOTALL);

  private static final String SLIP =
      ". Or put a space after each colon, and quotes round a value that holds a comma";

  /**
   * A file's text.
   *
   * @param inPlace whether it was written over the file before it, and so may be unfinished
   * @param spoiled is told if a file that this process has been reading can no longer be used
   * @param namedFiles gets the reader of each file that it names
   */
  record Origin(
      String file,
      String text,
      boolean inPlace,
      @Nullable Map<String, String> environment,
      Consumer<ConfigException> spoiled,
      Set<Reread<?>> namedFiles) {
    ConfigException error(int line, String path, String problem) {
      return new ConfigException(
          file + ":" + line + ": " + (path.isEmpty() ? "" : path + ": ") + problem);
    }
  }

  record Mapping(Map<String, Field> fields) {}

  record Sequence(List<Field> items) {}

  private final Origin origin;
  private final String path;
  private final int line;
  private final @Nullable Object content;
  private final Set<String> asked = new LinkedHashSet<>();
  private String name = "";
  private String hint = "";
  private boolean deferred;
  private boolean readStandIn;
  private @Nullable SecretText secret;
  private boolean secretInDataset;

  Field(Origin origin, String path, int line, @Nullable Object content) {
    this.origin = origin;
    this.path = path;
    this.line = line;
    this.content = content;
  }

  @Override
  public Field get(String field) {
    asked.add(fold(field));
    Field found = fields().get(fold(field));
    if (found != null) {
      return found.present() ? found : new Field(origin, childPath(path, field), found.line, null);
    }
    Field absent = new Field(origin, childPath(path, field), line, null);
    for (Field other : fields().values()) {
      if (!asked.contains(fold(other.name)) && Spelling.close(fold(field), fold(other.name))) {
        absent.hint = " (is '" + other.name + "' a misspelling of it?)";
      }
    }
    return absent;
  }

  @Override
  public boolean present() {
    return content != null;
  }

  @Override
  public Field or(String fallback) {
    return present() ? this : new Field(origin, path, line, fallback);
  }

  /** Returns what {@code reader} makes of this field, or null if it is absent. */
  public <T> @Nullable T ifPresent(Function<Field, T> reader) {
    return present() ? reader.apply(this) : null;
  }

  /** Returns this field, which must be present. */
  public Field required() {
    if (!present()) {
      throw error("missing; add it" + hint);
    }
    return this;
  }

  @Override
  public List<Field> list() {
    if (content instanceof Sequence sequence) {
      return sequence.items();
    }
    if (present()) {
      throw error("expected a list, such as [a, b]");
    }
    return List.of();
  }

  @Override
  public Map<String, Field> entries() {
    Map<String, Field> entries = new LinkedHashMap<>();
    fields().values().forEach(field -> entries.put(field.name, field));
    asked.addAll(fields().keySet());
    return entries;
  }

  @Override
  public String text() {
    if (origin.environment() != null && SECRET_FILE.matcher(typed()).find()) {
      throw error("only a password or token can be read from a file; write this value here");
    }
    return withVariables(typed());
  }

  @Override
  public Supplier<String> secret() {
    return secretText();
  }

  SecretText secretText() {
    if (secret == null) {
      secret = new SecretText(secretParts(this::secretInFile));
    }
    return secret;
  }

  private Supplier<String> secretInFile(String typedPath) {
    Path file = build(() -> Path.of(origin.file()).resolveSibling(typedPath));
    return follow(SECRET_FILES, List.of(file), () -> Secret.inFile(file));
  }

  /**
   * Returns the one reader of some files, however many fields and edits name them. It tries them as
   * the next start would. If that fails, a reader that is at work still has their last good value.
   */
  <T> T follow(Shared<T> readers, List<Path> files, Supplier<T> newReader) {
    T reader = readerOf(readers, files, newReader);
    if (reader instanceof Reread<?> reread) {
      origin.namedFiles().add(reread);
    }
    return reader;
  }

  /** Returns why a certificate or password that this file names cannot be used now, or nothing. */
  String problemOfNamedFiles() {
    return origin.namedFiles().stream()
        .map(Reread::problem)
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .orElse("");
  }

  private <T> T readerOf(Shared<T> readers, List<Path> files, Supplier<T> newReader) {
    List<Path> key = files.stream().map(Path::toAbsolutePath).toList();
    try {
      T reader = build(newReader);
      return readers.get(key, () -> reader);
    } catch (ConfigException e) {
      T atWork =
          readers.get(
              key,
              () -> {
                throw e;
              });
      origin.spoiled().accept(e);
      return atWork;
    }
  }

  @Override
  public String secretAsWritten() {
    secretInDataset = true;
    return new SecretText(secretParts(path -> () -> "${file:" + path + "}")).get();
  }

  boolean isSecret() {
    return secret != null;
  }

  private boolean holdsOnlySecrets() {
    return leaves().findAny().isPresent() && leaves().allMatch(Field::isSecret);
  }

  boolean isSecretInDataset() {
    return secretInDataset;
  }

  /** Splits the text at each file that it names. */
  private List<Supplier<String>> secretParts(Function<String, Supplier<String>> fileAt) {
    List<Supplier<String>> parts = new ArrayList<>();
    Matcher files = SECRET_FILE.matcher(typed());
    for (String between : SECRET_FILE.split(typed(), -1)) {
      String text = withVariables(between);
      parts.add(() -> text);
      if (files.find()) {
        parts.add(fileAt.apply(files.group(1).strip()));
      }
    }
    return parts;
  }

  private String typed() {
    if (!(required().content instanceof String typed)) {
      throw error("expected a single value, not a list or mapping");
    }
    return typed;
  }

  private String withVariables(String typed) {
    Map<String, String> environment = origin.environment();
    if (environment == null) {
      return typed;
    }
    return VARIABLE
        .matcher(typed)
        .replaceAll(
            match -> {
              if (match.group().equals("${")) {
                throw error(
                    "write a variable as ${NAME}, with no default, or $${ for a literal ${");
              }
              String value = match.group(1) == null ? "${" : environment.get(match.group(1));
              if (value == null) {
                throw error("the environment variable " + match.group(1) + " is not set; set it");
              }
              if (value.indexOf(UNDECODED) >= 0) {
                throw error(
                    ("the environment variable %s is not text in this process's locale; write it in"
                            + " UTF-8, and set LC_ALL=C.UTF-8")
                        .formatted(match.group(1)));
              }
              readStandIn |= value.equals(STAND_IN);
              return Matcher.quoteReplacement(value);
            });
  }

  @Override
  public <T> T parse(Function<String, T> parser) {
    String text = text().strip();
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      // A parser may quote its input, which must not reveal what a variable holds.
      throw invalid(String.valueOf(e.getMessage()).replace("'" + text + "'", "it"));
    }
  }

  @Override
  public <T> T parseSecret(Function<String, T> parser) {
    return build(() -> parser.apply(text().strip()));
  }

  @Override
  public <T> T parseSecret(Function<String, T> parser, String example) {
    try {
      return parseSecret(parser);
    } catch (ConfigException.InStandIn e) {
      return parser.apply(example);
    }
  }

  /** Runs a constructor, and reports its {@link IllegalArgumentException} here, quoting nothing. */
  public <T> T build(Supplier<T> constructor) {
    try {
      return constructor.get();
    } catch (IllegalArgumentException e) {
      throw error(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public Path file() {
    return parse(Path.of(origin.file())::resolveSibling);
  }

  @Override
  public long durationNanos() {
    return parse(Units::durationNanos);
  }

  /** Returns a duration from {@code min} to {@code max}, which are written as a file would. */
  public long durationNanos(String min, String max) {
    long nanos = durationNanos();
    if (nanos < Units.durationNanos(min) || nanos > Units.durationNanos(max)) {
      throw invalid("write a duration from " + min + " to " + max);
    }
    return nanos;
  }

  @Override
  public long sizeBytes() {
    return parse(Units::sizeBytes);
  }

  @Override
  public long integer(long min, long max) {
    BigDecimal value = decimal(BigDecimal.valueOf(min), BigDecimal.valueOf(max), "a whole number");
    if (value.stripTrailingZeros().scale() > 0) {
      throw invalid("write a whole number");
    }
    return value.longValueExact();
  }

  /** Returns a number from {@code min} to {@code max}, both finite. */
  public double number(double min, double max) {
    return decimal(BigDecimal.valueOf(min), BigDecimal.valueOf(max), "a number").doubleValue();
  }

  @Override
  public boolean flag() {
    return switch (fold(text())) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw invalid("write true or false");
    };
  }

  /** Returns the one of {@code choices} that the text names. */
  public String choice(Collection<String> choices) {
    return choice(choices, choices);
  }

  /** Does the same, but an error lists only some of the choices. */
  String choice(Collection<String> choices, Collection<String> suggested) {
    String folded = fold(text());
    return choices.stream()
        .filter(choice -> fold(choice).equals(folded))
        .findFirst()
        .orElseThrow(() -> invalid("write one of " + String.join(", ", suggested)));
  }

  @Override
  public <E extends Enum<E>> E choice(Class<E> type) {
    Map<String, E> constants = new LinkedHashMap<>();
    for (E constant : type.getEnumConstants()) {
      constants.put(fold(constant.name()), constant);
    }
    return Enum.valueOf(type, choice(constants.keySet()).toUpperCase(Locale.ROOT));
  }

  @Override
  public ConfigException error(String problem) {
    if (readStandIn) {
      return new ConfigException.InStandIn();
    }
    return origin.error(line, path, path.endsWith(")") ? problem + SLIP : problem);
  }

  /** Runs {@code reader}, then refuses any field in or under this one that it did not ask for. */
  <T> T read(Function<Field, T> reader) {
    T result = reader.apply(this);
    refuseUnknown();
    return result;
  }

  /** Leaves this field's check to a later {@link #read} of its own. */
  Field defer() {
    deferred = true;
    return this;
  }

  /** Returns the variables that this, or any field under it, names and that are not set. */
  Stream<String> unsetVariables() {
    return leaves().flatMap(Field::ownUnsetVariables);
  }

  /** Returns the single values in or under this field, whatever order a mapping was written in. */
  Stream<Field> leaves() {
    if (content instanceof Mapping mapping) {
      return new TreeMap<>(mapping.fields()).values().stream().flatMap(Field::leaves);
    }
    if (content instanceof Sequence sequence) {
      return sequence.items().stream().flatMap(Field::leaves);
    }
    return Stream.of(this);
  }

  private Stream<String> ownUnsetVariables() {
    Map<String, String> environment = origin.environment();
    if (environment == null || !(content instanceof String typed)) {
      return Stream.empty();
    }
    return VARIABLE
        .matcher(typed)
        .results()
        .map(match -> match.group(1))
        .filter(variable -> variable != null && !environment.containsKey(variable));
  }

  boolean isMapping() {
    return content instanceof Mapping;
  }

  String path() {
    return path;
  }

  /**
   * Returns the content as plain lists, maps and strings, to tell whether an edit changed more than
   * its secrets.
   */
  Object plain() {
    if (content instanceof Mapping mapping) {
      Map<String, Object> plain = new LinkedHashMap<>();
      mapping.fields().entrySet().stream()
          .filter(each -> !each.getValue().holdsOnlySecrets())
          .forEach(each -> plain.put(each.getKey(), each.getValue().plain()));
      return plain;
    }
    if (content instanceof Sequence sequence) {
      return sequence.items().stream().map(Field::plain).toList();
    }
    return isSecret() ? SecretText.class : String.valueOf(content);
  }

  /**
   * Returns whether the other's file may have been cut short in that field, and this is more of it.
   * A line that is added by renaming a whole file over it is an ordinary edit, unless it comes soon
   * after a write in place.
   */
  boolean continues(Field other, boolean soon) {
    String before = other.restOfFile();
    String now = restOfFile();
    if (now.length() <= before.length() || !now.startsWith(before)) {
      return false;
    }
    boolean midLine = !before.endsWith("\n") && "\r\n".indexOf(now.charAt(before.length())) < 0;
    return midLine || origin.inPlace() || (soon && other.origin.inPlace());
  }

  boolean wasWrittenInPlace() {
    return origin.inPlace();
  }

  /** Returns the file's text, from this field's line to the end. */
  private String restOfFile() {
    String[] parts = origin.text().split("\n", line);
    return parts[parts.length - 1];
  }

  Field named(String typedName) {
    name = typedName;
    return this;
  }

  static String fold(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace('-', '_');
  }

  static String childPath(String path, String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  /**
   * Returns the path of a field that the file gives. YAML reads {@code password:x}, and the end of
   * {@code password: x,y}, as a name with no value, so an odd name is known only by its column.
   */
  static String childPath(String path, String name, boolean hasValue, int column) {
    boolean plain = hasValue && PLAIN_NAME.matcher(name).matches();
    return childPath(path, plain ? name : "(the name at column " + column + ")");
  }

  private void refuseUnknown() {
    List<Field> children = new ArrayList<>();
    if (content instanceof Sequence sequence) {
      children.addAll(sequence.items());
    } else if (content instanceof Mapping mapping) {
      for (Field field : mapping.fields().values()) {
        if (!asked.contains(fold(field.name))) {
          throw field.error("unknown field; " + Spelling.advice(fold(field.name), asked));
        }
        children.add(field);
      }
    }
    children.stream().filter(child -> !child.deferred).forEach(Field::refuseUnknown);
  }

  /** Returns this mapping's own fields, by their folded names. */
  Map<String, Field> fields() {
    if (content instanceof Mapping mapping) {
      return mapping.fields();
    }
    if (present()) {
      throw error("expected fields, each written as name: value");
    }
    return Map.of();
  }

  private BigDecimal decimal(BigDecimal min, BigDecimal max, String kind) {
    String text = text().strip();
    if (readStandIn) {
      return min; // So that the fields after this one are checked too.
    }
    if (!NUMBER.matcher(text).matches()) {
      throw invalid("write " + kind + " in digits, with no commas");
    }
    BigDecimal value = new BigDecimal(text.replace("_", ""));
    if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
      throw invalid("write " + kind + " from " + print(min) + " to " + print(max));
    }
    return value;
  }

  private static String print(BigDecimal number) {
    return number.precision() - number.scale() > 20
        ? number.toString()
        : number.stripTrailingZeros().toPlainString();
  }

  private ConfigException invalid(String fix) {
    String typed = String.valueOf(content);
    String cut = JOINED_FIELD.matcher(typed).replaceFirst("$1...");
    String problem = "cannot use '" + cut.substring(0, Math.min(60, cut.length())) + "'; " + fix;
    return error(cut.equals(typed) ? problem : problem + SLIP);
  }
}
