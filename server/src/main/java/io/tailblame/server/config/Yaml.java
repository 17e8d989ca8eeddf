package io.tailblame.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * The one reader of YAML files. It is strict: a field that is repeated, or that nothing asks for,
 * is an error. Every failure is a {@link ConfigException} that names the file, line, field and fix.
 *
 * <p>Scalars are kept as they were typed, and the {@link Field} accessor decides their type, so
 * YAML's guesses (that {@code no} is a boolean, or {@code 010} octal) never apply.
 */
public final class Yaml {
  static final int MAX_FILE_BYTES = 1 << 20;
  static final int MAX_DEPTH = 16;

  /** Word processors and chat programs put these in place of quotes, which YAML does not know. */
  private static final Pattern CURLY_QUOTE = Pattern.compile("[\u2018-\u201f\u00ab\u00bb]");

  /** Web pages put these in place of spaces. YAML takes them for letters, so they join words. */
  private static final Pattern PASTED_SPACE =
      Pattern.compile("(^-?|[:,])[\u00a0\u2007\u202f]|[\u00a0\u2007\u202f](#|$)");

  /** As part of a user's name or a prefix, it would be sent to a backend, and quoted in errors. */
  private static final Pattern JOINED_SECRET =
      Pattern.compile(
          "\\s(password|(second.)?secret|authorization):[^\\s:]", Pattern.CASE_INSENSITIVE);

  private static final Pattern QUOTATION =
      Pattern.compile("(?<=tag handle).*|, but found: .*", Pattern.DOTALL);

  private static final String QUOTES_AND_BLOCKS = "'\"|>";
  private static final String OR_QUOTE = ", or put quotes round a value that starts with that sign";

  private static final YAMLFactory FACTORY = new YAMLFactory();

  private final Field.Origin origin;
  private final YAMLParser parser;

  /** The text, as the parser counts it. */
  private final int[] codePoints;

  private Yaml(Field.Origin origin, YAMLParser parser) {
    this.origin = origin;
    this.parser = parser;
    this.codePoints = origin.text().codePoints().toArray();
  }

  /** Gives the file's top level to {@code reader}, then refuses any field that it did not read. */
  public static <T> T read(Path file, Function<Field, T> reader) {
    return parse(file.toString(), load(file), false, null).read(reader);
  }

  /** Does as {@link #read(Path, Function)} does, for text that {@code name} stands for. */
  public static <T> T read(String name, byte[] content, Function<Field, T> reader) {
    return parse(name, content, false, null).read(reader);
  }

  static byte[] load(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return in.readNBytes(MAX_FILE_BYTES + 1);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": there is no such file");
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot read it (" + e + ")");
    }
  }

  /** Parses a file. With an environment, {@code ${NAME}} in a value stands for that variable. */
  static Field parse(
      String name, byte[] content, boolean inPlace, @Nullable Map<String, String> environment) {
    return parse(
        name,
        content,
        inPlace,
        environment,
        spoiled -> {
          throw spoiled;
        });
  }

  /** See {@link Field.Origin}. */
  static Field parse(
      String name,
      byte[] content,
      boolean inPlace,
      @Nullable Map<String, String> environment,
      Consumer<ConfigException> spoiled) {
    if (content.length > MAX_FILE_BYTES) {
      throw new ConfigException(name + ": the file is over the limit of 1MB");
    }
    try {
      StringWriter text = new StringWriter();
      new UnicodeReader(new ByteArrayInputStream(content)).transferTo(text);
      try (YAMLParser parser = FACTORY.createParser(text.toString())) {
        return new Yaml(
                new Field.Origin(
                    name,
                    text.toString(),
                    inPlace,
                    environment,
                    spoiled,
                    ConcurrentHashMap.newKeySet()),
                parser)
            .document();
      }
    } catch (IOException e) {
      boolean pasted = new String(content, UTF_8).contains("\u00a0");
      throw new ConfigException(
          name + explain(e) + (pasted ? " (it has no-break spaces; use plain ones)" : ""));
    }
  }

  /** Leaves out the parser's quotations of the file, which could hold a secret. */
  private static String explain(IOException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof MarkedYAMLException marked) {
        int line = marked.getProblemMark().getLine() + 1;
        String problem = QUOTATION.matcher(String.valueOf(marked.getProblem())).replaceAll("");
        return ":" + line + ": this is not valid YAML: " + problem + fixFor(problem);
      }
      if (cause instanceof CharacterCodingException) {
        return ": the file is not valid UTF-8; save it as UTF-8";
      }
    }
    String problem =
        failure instanceof JsonProcessingException e ? e.getOriginalMessage() : failure.toString();
    return ": this is not YAML text (" + problem + "); save it as UTF-8";
  }

  /** The usual cause is a value with a character that means something to YAML. */
  private static String fixFor(String problem) {
    if (problem.contains("(TAB)")) {
      return "; indent with spaces";
    }
    if (problem.contains("'`'")) {
      return "; remove any ``` lines that were pasted with it";
    }
    return problem.startsWith("mapping values are not allowed")
        ? "; put quotes round a value that ends with ':' or holds ': ', as in prefix: \"stock:\", or"
            + " else line this field up with its neighbours"
        : "; check its indentation, and put quotes round any value with : { } [ ] , * & ! @ or %";
  }

  private Field document() throws IOException {
    if (parser.nextToken() == null) {
      throw new ConfigException(origin.file() + ": the file is empty");
    }
    Field top = value("", line(), 0);
    if (parser.nextToken() != null) {
      throw origin.error(line(), "", "a second document starts here; keep only one");
    }
    return top;
  }

  private Field value(String path, int line, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw origin.error(line, path, "nested over the limit of " + MAX_DEPTH + " levels");
    }
    if (parser.isCurrentAlias()) {
      throw origin.error(line, path, "aliases are not supported; write the value out" + OR_QUOTE);
    }
    if (parser.currentToken().isScalarValue() && startsWithOneOf("!&") && !isTaggedAsText()) {
      // YAML would leave the first word out of the value.
      throw origin.error(
          line, path, "tags (!), anchors (&) and aliases are not supported; remove it" + OR_QUOTE);
    }
    Object content =
        switch (parser.currentToken()) {
          case START_OBJECT -> mapping(path, depth);
          case START_ARRAY -> list(path, depth);
          case VALUE_NULL -> null;
          default -> scalar(path, line);
        };
    return new Field(origin, path, line, content);
  }

  private String scalar(String path, int line) throws IOException {
    String text = parser.getText();
    if (CURLY_QUOTE.matcher(text).lookingAt()) {
      throw origin.error(line, path, "this starts with a curly quote; use a straight one: \"");
    }
    if (PASTED_SPACE.matcher(text).find() && !startsWithOneOf(QUOTES_AND_BLOCKS)) {
      throw origin.error(line(), "", "this line has no-break spaces; use plain ones");
    }
    if (JOINED_SECRET.matcher(text).find() && !startsWithOneOf(QUOTES_AND_BLOCKS)) {
      throw origin.error(
          line,
          path,
          "another field has run into this; put a space after its colon, or quotes round the value");
    }
    return text;
  }

  /** Returns whether the current token, as it was typed, starts with one of these characters. */
  private boolean startsWithOneOf(String characters) {
    int at = (int) parser.currentTokenLocation().getCharOffset();
    return at < codePoints.length && characters.indexOf(codePoints[at]) >= 0;
  }

  private boolean isTaggedAsText() throws IOException {
    return "tag:yaml.org,2002:str".equals(parser.getTypeId());
  }

  private Field.Mapping mapping(String path, int depth) throws IOException {
    Map<String, Field> fields = new LinkedHashMap<>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      int line = line();
      String name = scalar(path, line);
      int column = parser.currentTokenLocation().getColumnNr();
      boolean hasValue = parser.nextToken() != JsonToken.VALUE_NULL;
      String childPath = Field.childPath(path, name, hasValue, column);
      Field field = value(childPath, line, depth + 1).named(name);
      if (fields.put(Field.fold(name), field) != null) {
        throw field.error("given twice; keep one");
      }
    }
    return new Field.Mapping(fields);
  }

  private Field.Sequence list(String path, int depth) throws IOException {
    List<Field> items = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      items.add(value(path + "[" + items.size() + "]", line(), depth + 1));
    }
    return new Field.Sequence(items);
  }

  private int line() {
    return parser.currentTokenLocation().getLineNr();
  }
}
