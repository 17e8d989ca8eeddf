package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ReplyRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the fields of a schema that hold a {@code google.rpc.Status}, whatever they are called. */
final class RpcStatuses {
  private static final int MAX_DEPTH = 3;

  private RpcStatuses() {}

  private static boolean isStatus(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().getFullName().equals("google.rpc.Status");
  }

  /**
   * Returns the rules for an item, whose outcome is at its top. If it has none there though a
   * standard is declared, a deeper status may be its outcome, or may be data such as a job's last
   * run.
   */
  static ReplyRules addTo(ReplyRules rules, Descriptor type) {
    Set<String> written = new HashSet<>();
    rules.forEachDeclaredPath((path, atTop) -> written.addAll(path));
    List<String> own = atDepth(type, 1, written);
    List<String> deeper = new ArrayList<>();
    for (int depth = 2; depth <= MAX_DEPTH && own.isEmpty() && rules.hasStandard(); depth++) {
      deeper.addAll(atDepth(type, depth, written));
    }
    return rules.withStatusesAt(own, deeper);
  }

  /** Returns the rules for the fields around items. A list of statuses is about some keys only. */
  static ReplyRules addToEnvelope(ReplyRules rules, List<FieldDescriptor> wayToItems) {
    Map<Boolean, List<String>> byRepeated =
        wayToItems.stream()
            .flatMap(step -> step.getContainingType().getFields().stream())
            .filter(RpcStatuses::isStatus)
            .collect(
                partitioningBy(
                    FieldDescriptor::isRepeated, mapping(FieldDescriptor::getName, toList())));
    return rules.withStatusesAt(
        requireNonNull(byRepeated.get(false)), requireNonNull(byRepeated.get(true)));
  }

  /** Returns the statuses in a list or a map, each of whose elements is one or holds one. */
  static List<ByteString> inList(FieldDescriptor list, UnknownFieldSet.Field sent)
      throws IOException, Refusal {
    if (isStatus(list)) {
      return sent.getLengthDelimitedList();
    }
    List<ByteString> statuses = new ArrayList<>();
    if (list.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      for (FieldDescriptor inner : list.getMessageType().getFields()) {
        if (isStatus(inner) && !inner.isRepeated()) {
          for (ByteString element : sent.getLengthDelimitedList()) {
            var fields = FieldPath.fieldsOf(element, number -> number == inner.getNumber());
            statuses.add(FieldPath.message(fields, inner));
          }
        }
      }
    }
    return statuses;
  }

  /** Spells each field as the user has, so that a mark of absence can say which failure it is. */
  private static List<String> atDepth(Descriptor type, int depth, Set<String> written) {
    List<String> paths = new ArrayList<>();
    for (FieldDescriptor field : type.getFields()) {
      String name = written.contains(field.getJsonName()) ? field.getJsonName() : field.getName();
      if (depth == 1 && isStatus(field)) {
        paths.add(name);
      } else if (depth > 1
          && !field.isRepeated()
          && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        atDepth(field.getMessageType(), depth - 1, written)
            .forEach(path -> paths.add(name + "." + path));
      }
    }
    return paths;
  }
}
