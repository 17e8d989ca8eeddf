package io.tailblame.sources.grpc;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.tailblame.sources.templates.ReplyRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the fields of a schema that hold a {@code google.rpc.Status}, whatever they are called. */
final class RpcStatuses {
  private static final int MAX_DEPTH = 3;

  private RpcStatuses() {}

  static boolean isStatus(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().getFullName().equals("google.rpc.Status");
  }

  /** Returns rules that judge those nearest to a message's top. Deeper ones are its data. */
  static ReplyRules addTo(ReplyRules rules, Descriptor type) {
    Set<String> written = new HashSet<>();
    rules.forEachDeclaredPath((path, atTop) -> written.addAll(path));
    List<String> paths = List.of();
    for (int depth = 1; depth <= MAX_DEPTH && paths.isEmpty(); depth++) {
      paths = atDepth(type, depth, written);
    }
    return rules.withStatusesAt(paths);
  }

  /** Spells each field as the user has, so that a mark of absence can say which failure it is. */
  static List<String> atDepth(Descriptor type, int depth, Set<String> written) {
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
