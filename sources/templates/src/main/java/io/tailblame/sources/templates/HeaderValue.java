package io.tailblame.sources.templates;

import io.tailblame.source.Fault;
import io.tailblame.sources.support.Refusal;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** A header whose value may rotate. Any thread may call it. */
public final class HeaderValue {
  private static final Pattern PRINTABLE = Pattern.compile("[\\t\\x20-\\x7e]*");

  private final String name;
  private final Supplier<String> supplier;
  private volatile String checked = "";

  public HeaderValue(String name, Supplier<String> supplier) {
    this.name = name;
    this.supplier = supplier;
  }

  public static boolean isPrintable(String value) {
    return PRINTABLE.matcher(value).matches();
  }

  /** Returns the value as it is now, if that can be sent. */
  public String get() throws Refusal {
    String supplied = supply();
    if (!supplied.equals(checked)) {
      if (!isPrintable(supplied)) {
        throw new Refusal(
            Fault.UNREACHED, "the " + name + " header must be printable ASCII, on one line");
      }
      checked = supplied;
    }
    return supplied;
  }

  private String supply() throws Refusal {
    try {
      return supplier.get().strip();
    } catch (RuntimeException e) {
      throw new Refusal(
          Fault.UNREACHED,
          "the supplier of the " + name + " header failed with " + e.getClass().getSimpleName());
    }
  }
}
