package io.tailblame.sources.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.Members;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a message's fields into {@link Members}. A field that was not sent has its default. */
final class ProtoMembers {
  private static final int OK = 0;
  private static final int NOT_FOUND = 5;

  /** A longer list is not read, since its elements take far more heap than wire. */
  private static final int MAX_LIST_BYTES = 256 << 10;

  private ProtoMembers() {}

  /**
   * Reads the wanted fields of a message at a path.
   *
   * @param passedOver the number of a field to leave out, or 0
   */
  static void read(
      ByteString message, Descriptor type, List<String> path, int passedOver, Members into)
      throws IOException, Refusal {
    Map<Integer, List<List<String>>> wanted = new HashMap<>();
    for (FieldDescriptor field : type.getFields()) {
      List<List<String>> paths = pathsOf(field, path, into);
      if (field.getNumber() != passedOver && !paths.isEmpty()) {
        wanted.put(field.getNumber(), paths);
      }
    }
    if (wanted.isEmpty()) {
      return;
    }
    UnknownFieldSet sent = FieldPath.fieldsOf(message, wanted::containsKey);
    for (var each : wanted.entrySet()) {
      for (List<String> inner : each.getValue()) {
        readField(sent, type.findFieldByNumber(each.getKey()), inner, into);
      }
    }
  }

  /** Rules may name a field as the schema does, as its JSON does, or both ways. */
  private static List<List<String>> pathsOf(
      FieldDescriptor field, List<String> parent, Members into) {
    List<String> path = Members.inside(parent, field.getName());
    List<String> inJson = Members.inside(parent, field.getJsonName());
    if (inJson.equals(path) || !into.isNamed(inJson)) {
      return into.wants(path) ? List.of(path) : List.of();
    }
    return into.isNamed(path) ? List.of(path, inJson) : List.of(inJson);
  }

  private static void readField(
      UnknownFieldSet message, FieldDescriptor field, List<String> path, Members into)
      throws IOException, Refusal {
    UnknownFieldSet.Field sent = message.getField(field.getNumber());
    if (field.hasPresence() && !message.hasField(field.getNumber())) {
      putDefaults(field, path, into);
      return;
    }
    long varint = FieldPath.lastOf(sent.getVarintList(), 0L);
    if (field.isRepeated()) {
      into.put(path, null, message.hasField(field.getNumber()));
      List<ByteString> statuses = RpcStatuses.inList(field, sent);
      if (!statuses.isEmpty()) {
        into.putScalar(Members.inside(path, "code"), Long.toString(worstCode(statuses)));
      }
      Consumer<String> listed = into.listAt(path);
      int sizeBytes = sent.getSerializedSize(field.getNumber());
      if (listed != null && sizeBytes > 0 && sizeBytes <= MAX_LIST_BYTES) {
        ByteString list = sent.toByteString(field.getNumber());
        readScalars(
            DynamicMessage.newBuilder(field.getContainingType()).mergeFrom(list).buildPartial(),
            listed);
      }
    } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      ByteString inner = FieldPath.message(message, field);
      FieldDescriptor wrapped = wrappedBy(field);
      if (wrapped == null) {
        into.put(path, null, !inner.isEmpty());
      } else {
        readField(FieldPath.fieldsOf(inner, number -> true), wrapped, path, into);
      }
      read(inner, field.getMessageType(), path, 0, into);
    } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
      EnumValueDescriptor value = field.getEnumType().findValueByNumber((int) varint);
      into.put(path, value == null ? Long.toString(varint) : value.getName(), varint != 0);
    } else if (field.getType() == FieldDescriptor.Type.BOOL) {
      into.putScalar(path, String.valueOf(varint != 0));
    } else {
      into.putScalar(path, FieldPath.textOf(sent, field));
    }
  }

  /** Returns the one field of a wrapper such as {@code BoolValue}, which stands for that field. */
  private static @Nullable FieldDescriptor wrappedBy(FieldDescriptor message) {
    Descriptor type = message.getMessageType();
    return type.getFile().getName().equals("google/protobuf/wrappers.proto")
        ? type.findFieldByName("value")
        : null;
  }

  /**
   * Gives their defaults to the fields at or within one that was not sent, if the user tests them.
   */
  private static void putDefaults(FieldDescriptor field, List<String> path, Members into) {
    if (field.isRepeated() || !into.isDeclared(path)) {
      return;
    }
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      for (FieldDescriptor inner : field.getMessageType().getFields()) {
        pathsOf(inner, path, into).forEach(each -> putDefaults(inner, each, into));
      }
    } else if (field.getDefaultValue() instanceof EnumValueDescriptor value) {
      into.putDefault(path, value.getName(), value.getNumber() != 0);
    } else {
      Object value = field.getDefaultValue();
      String text = value instanceof ByteString bytes ? bytes.toStringUtf8() : value.toString();
      into.putDefault(path, text, Members.isSet(text));
    }
  }

  /** Returns the code of a list's first error, unless that error only says "not found". */
  private static long worstCode(List<ByteString> statuses) throws IOException, Refusal {
    long worst = OK;
    for (ByteString status : statuses) {
      var codes = FieldPath.fieldsOf(status, number -> number == 1).getField(1).getVarintList();
      long code = FieldPath.lastOf(codes, 0L);
      if (code != OK && code != NOT_FOUND) {
        return code;
      }
      worst = Math.max(worst, code);
    }
    return worst;
  }

  /** Gives each scalar within a message, but not the {@code true} that makes a map a set. */
  private static void readScalars(Message message, Consumer<String> to) throws IOException {
    boolean isMapEntry = message.getDescriptorForType().getOptions().getMapEntry();
    for (var field : message.getAllFields().entrySet()) {
      for (Object value :
          field.getValue() instanceof List<?> all ? all : List.of(field.getValue())) {
        if (value instanceof Message inner) {
          readScalars(inner, to);
        } else if (value instanceof String text) {
          to.accept(text);
        } else if (!(isMapEntry && value instanceof Boolean)) {
          StringBuilder text = new StringBuilder();
          TextFormat.printer().printFieldValue(field.getKey(), value, text);
          to.accept(text.toString());
        }
      }
    }
  }
}
