package io.tailblame.plugin;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One place in the fleet file, which may be absent. For one thread at a time.
 *
 * <pre>{@code
 * URI url = section.get("url").parseSecret(URI::create);                   // required
 * long timeoutNanos = section.get("timeout").or("5s").durationNanos();     // with a default
 * section.find("user").ifPresent(user -> client.user(user.text()));        // optional
 * }</pre>
 *
 * <p>A method that finds a mistake throws an error which names the file, the line and the field.
 */
public interface Setting {
  /** Returns a field of this mapping, present or not. */
  Setting get(String field);

  /** Returns a field of this mapping, if the file gives it. */
  default Optional<Setting> find(String field) {
    return Optional.of(get(field)).filter(Setting::present);
  }

  /** Returns whether the file gives this field a value. */
  boolean present();

  /** Returns this field or, if it is absent, one that holds {@code fallback} as if typed there. */
  Setting or(String fallback);

  /** Returns the items of this list, or none if it is absent. */
  List<? extends Setting> list();

  /** Returns the fields of a mapping whose names are the user's own, or none if it is absent. */
  Map<String, ? extends Setting> entries();

  /** Returns the text, with variables filled in. No error quotes it, so it may be a secret. */
  String text();

  /**
   * Returns a password or token that can change while the process runs, so ask for it at each use.
   * The supplier never blocks, and any thread may call it. It follows each file that the text names
   * as <code>${file:PATH}</code>, and later edits of this field. The backend keeps its entries.
   */
  Supplier<String> secret();

  /**
   * Returns a {@link #secret}'s text with variables filled in, but not files. Put this in the
   * dataset if another secret may select other data. An edit of the field then opens the backend
   * afresh, with no entries.
   */
  String secretAsWritten();

  /** Parses the text with a function whose {@link IllegalArgumentException} states the fix. */
  <T> T parse(Function<String, T> parser);

  /** Like {@link #parse}, but does not quote the text, since a URL or header can be secret. */
  <T> T parseSecret(Function<String, T> parser);

  /**
   * Does the same. While an edit is checked with a variable of this field yet to be set, it parses
   * the example instead, so that the fields after it are checked too.
   */
  <T> T parseSecret(Function<String, T> parser, String example);

  /** Returns a path, which if relative starts from the fleet file's directory. */
  Path file();

  long durationNanos();

  long sizeBytes();

  /** Returns a whole number from {@code min} to {@code max}. */
  long integer(long min, long max);

  boolean flag();

  /** Returns the constant that the text names. */
  <E extends Enum<E>> E choice(Class<E> type);

  /** Returns an error, to throw, that names this place. Say what is wrong, and then the fix. */
  RuntimeException error(String problem);
}
