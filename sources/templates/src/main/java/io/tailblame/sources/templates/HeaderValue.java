package io.tailblame.sources.templates;

import io.tailblame.source.Fault;
import io.tailblame.sources.support.Refusal;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A header whose value may rotate. Any thread may call it. */
public final class HeaderValue {
  private static final Logger LOG = LoggerFactory.getLogger(HeaderValue.class);
  private static final Pattern PRINTABLE = Pattern.compile("[\\t\\x20-\\x7e]*");

  private final String name;
  private final Supplier<String> supplier;
  private volatile @Nullable String checked;
  private volatile String refused = "";

  public HeaderValue(String name, Supplier<String> supplier) {
    this.name = name;
    this.supplier = supplier;
  }

  public static boolean isPrintable(String value) {
    return PRINTABLE.matcher(value).matches();
  }

  /** Returns the value as it is now if that can be sent, and otherwise the last that could. */
  public String get() throws Refusal {
    String supplied = supply();
    String good = checked;
    if (supplied.equals(good)) {
      return supplied;
    }
    if (isPrintable(supplied)) {
      checked = supplied;
      return supplied;
    }
    String problem = "the " + name + " header must be printable ASCII, on one line";
    if (good == null) {
      throw new Refusal(Fault.UNREACHED, problem);
    }
    if (!supplied.equals(refused)) {
      refused = supplied;
      LOG.warn("Kept the value from before: {}", problem);
    }
    return good;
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
