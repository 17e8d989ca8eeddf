package io.tailblame.disk;

import io.tailblame.disk.Entry.Noting;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** Every note, as of one point in the log. For one thread at a time. */
final class Notes {
  record Id(String shelf, int topic) {}

  /** A note's bytes, and the region that has the first of them. */
  private record Text(ByteArrayOutputStream bytes, long region) {}

  private static final byte[] EMPTY = {};

  private final Map<Id, Text> texts = new LinkedHashMap<>();

  /** What the notes would take if each were written whole. */
  private long length;

  long lengthAfter(Noting change) {
    Text text = texts.get(change.id());
    if (text != null && !change.replaces()) {
      return length + change.bytes().length;
    }
    long old = text == null ? 0 : new Noting(change.id(), true, EMPTY).length() + text.bytes.size();
    return length - old + (change.bytes().length == 0 ? 0 : change.length());
  }

  void apply(Noting change, long region) {
    length = lengthAfter(change);
    if (change.replaces()) {
      texts.remove(change.id());
    }
    if (change.bytes().length > 0) {
      texts
          .computeIfAbsent(change.id(), id -> new Text(new ByteArrayOutputStream(), region))
          .bytes
          .writeBytes(change.bytes());
    }
  }

  byte[] read(Id id) {
    Text text = texts.get(id);
    return text == null ? EMPTY : text.bytes.toByteArray();
  }

  List<Id> ids() {
    return List.copyOf(texts.keySet());
  }

  /** Returns whole copies of the notes that start in such a region. */
  List<Noting> startingIn(LongPredicate regions) {
    return texts.entrySet().stream()
        .filter(note -> regions.test(note.getValue().region))
        .map(note -> new Noting(note.getKey(), true, note.getValue().bytes.toByteArray()))
        .toList();
  }

  List<Noting> all() {
    return startingIn(region -> true);
  }
}
