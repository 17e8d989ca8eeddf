package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The headers of all one client's requests, some of which rotate. Any thread may call it. */
final class CommonHeaders {
  private static final Pattern PRINTABLE = Pattern.compile("[\\t\\x20-\\x7e]*");

  /** A value as it was supplied, and as it is sent. */
  private record Checked(String supplied, AsciiString sent) {}

  private static final class Line {
    private final AsciiString name;
    private final Supplier<String> supplier;
    private volatile Checked last = new Checked("", AsciiString.EMPTY_STRING);

    Line(String name, Supplier<String> supplier) {
      this.name = AsciiString.of(name);
      this.supplier = supplier;
    }

    AsciiString value() throws Refusal {
      Checked known = last;
      String supplied = supply();
      if (!supplied.equals(known.supplied())) {
        if (!isPrintable(supplied)) {
          throw new Refusal(
              Fault.UNREACHED, "the " + name + " header must be printable ASCII, on one line");
        }
        known = new Checked(supplied, AsciiString.of(supplied.strip()));
        last = known;
      }
      return known.sent();
    }

    private String supply() throws Refusal {
      try {
        return requireNonNull(supplier.get());
      } catch (RuntimeException e) {
        throw new Refusal(
            Fault.UNREACHED,
            "the supplier of the " + name + " header failed with " + e.getClass().getSimpleName());
      }
    }
  }

  private final List<Line> lines = new ArrayList<>();

  /** Takes the backend's own headers, which replace the usual ones. */
  CommonHeaders(Origin origin, Map<String, Supplier<String>> given) {
    Map<String, Supplier<String>> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    all.put("user-agent", () -> "tailblame");
    all.put("cache-control", () -> "no-cache");
    all.put("accept-encoding", () -> Codings.IDENTITY);
    all.putAll(given);
    lines.add(new Line("Host", requireNonNullElse(all.remove("Host"), origin::authority)));
    all.forEach((name, value) -> lines.add(new Line(name, value)));
  }

  static boolean isPrintable(String value) {
    return PRINTABLE.matcher(value).matches();
  }

  void addTo(HttpHeaders headers) throws Refusal {
    for (Line line : lines) {
      headers.add(line.name, line.value());
    }
  }
}
