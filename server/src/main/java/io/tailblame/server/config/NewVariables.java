package io.tailblame.server.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Takes out of an edit whatever names a variable that this process was started without. Only a
 * restart can give it one, and the rest of the file need not wait for that.
 */
final class NewVariables {
  /** The paths of the fields that stay as they were. */
  final List<String> keptFields = new ArrayList<>();

  /** The paths of the new backends that are left out. */
  final List<String> skippedBackends = new ArrayList<>();

  private final Set<String> unreadOfBackend;

  NewVariables(boolean readsSources) {
    this.unreadOfBackend = readsSources ? Set.of() : Set.of("source");
  }

  /** Changes {@code edited}, the top of a file that is yet to be read. */
  void takeOutOf(Field edited, Field inForce) {
    keepFields(edited, inForce, Set.of("backends"));
    List<Field> items = edited.get("backends").list();
    for (Field item : List.copyOf(items)) {
      Object name = item.get("name").plain();
      Field before =
          inForce.get("backends").list().stream()
              .filter(each -> each.get("name").plain().equals(name))
              .findFirst()
              .orElse(null);
      if (before != null) {
        keepFields(item, before, unreadOfBackend);
      } else if (!lacking(item, unreadOfBackend).isEmpty()) {
        items.remove(item);
        skippedBackends.add(item.path());
      }
    }
  }

  private void keepFields(Field edited, Field inForce, Set<String> except) {
    Map<String, Field> fields = edited.fields();
    for (String name : lacking(edited, except)) {
      keptFields.add(Objects.requireNonNull(fields.remove(name)).path());
      Field before = inForce.fields().get(name);
      if (before != null) {
        fields.put(name, before);
      }
    }
  }

  private static List<String> lacking(Field mapping, Set<String> except) {
    return mapping.fields().entrySet().stream()
        .filter(field -> !except.contains(field.getKey()))
        .filter(field -> field.getValue().unsetVariables().findAny().isPresent())
        .map(Map.Entry::getKey)
        .toList();
  }
}
