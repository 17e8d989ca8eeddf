package io.tailblame.server.config;

import java.util.List;
import java.util.function.Supplier;

/** The value of a field that holds a secret, as it is now. Any thread may call it. */
final class SecretText implements Supplier<String> {
  /** The parts of the text, what each of them last gave, and those put together. */
  private record Joined(List<Supplier<String>> parts, List<String> texts, String whole) {
    static Joined of(List<Supplier<String>> parts) {
      List<String> texts = parts.stream().map(Supplier::get).toList();
      return new Joined(parts, texts, String.join("", texts));
    }

    boolean isCurrent() {
      for (int i = 0; i < parts.size(); i++) {
        if (!parts.get(i).get().equals(texts.get(i))) {
          return false;
        }
      }
      return true;
    }
  }

  private volatile Joined joined;

  SecretText(List<Supplier<String>> parts) {
    joined = Joined.of(parts);
  }

  /** Returns the same instance until the text changes, since a source asks for each request. */
  @Override
  public String get() {
    Joined last = joined;
    return last.isCurrent() ? last.whole() : rejoin();
  }

  private synchronized String rejoin() {
    joined = Joined.of(joined.parts());
    return joined.whole();
  }

  /** From now on, gives what the same field of an edited file does. */
  synchronized void follow(SecretText edited) {
    joined = edited.joined;
  }
}
