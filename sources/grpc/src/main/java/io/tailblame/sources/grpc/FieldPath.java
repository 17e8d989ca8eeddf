package io.tailblame.sources.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A field of a message, or of the messages within it, as in {@code product.sku}.
 *
 * <p>Replies are read as bare fields, with no schema, so that each item keeps its exact bytes.
 *
 * @param parents the singular messages on the way
 */
record FieldPath(List<FieldDescriptor> parents, FieldDescriptor last) {
  static FieldPath of(Descriptor type, String path) {
    List<FieldDescriptor> parents = new ArrayList<>();
    String[] names = path.split("\\.", -1);
    FieldDescriptor field = field(type, names[0]);
    for (int i = 1; i < names.length; i++) {
      if (field.isRepeated() || field.getType() != FieldDescriptor.Type.MESSAGE) {
        throw new IllegalArgumentException(
            field.getFullName() + " is not one message, so it has no " + names[i]);
      }
      parents.add(field);
      field = field(field.getMessageType(), names[i]);
    }
    return new FieldPath(parents, field);
  }

  /** Returns the path to a field that can hold a key. */
  static FieldPath toKey(Descriptor type, String path) {
    FieldPath found = of(type, path);
    boolean fits =
        switch (found.last.getJavaType()) {
          case STRING, INT, LONG -> !found.last.isRepeated();
          default -> false;
        };
    if (!fits) {
      throw new IllegalArgumentException(
          found.last.getFullName() + " must be one string or integer, to hold a key");
    }
    return found;
  }

  static @Nullable FieldDescriptor find(Descriptor type, String name) {
    for (FieldDescriptor field : type.getFields()) {
      if (field.getName().equals(name) || field.getJsonName().equals(name)) {
        return field;
      }
    }
    return null;
  }

  private static FieldDescriptor field(Descriptor type, String name) {
    FieldDescriptor field = find(type, name);
    if (field != null) {
      return field;
    }

    throw new IllegalArgumentException(
        "%s has no field %s, only %s"
            .formatted(
                type.getFullName(),
                name,
                type.getFields().stream().map(FieldDescriptor::getName).toList()));
  }

  /** Reads some fields of a message. Each takes far more heap than wire, so they are limited. */
  static UnknownFieldSet fieldsOf(ByteString message, IntPredicate wanted)
      throws IOException, Refusal {
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    int count = 0;
    for (int tag; (tag = in.readTag()) != 0; ) {
      boolean keeps = wanted.test(WireFormat.getTagFieldNumber(tag));
      if (keeps && ++count > ItemMatcher.MAX_ITEMS) {
        throw ItemMatcher.tooManyItems();
      }
      if (!(keeps ? fields.mergeFieldFrom(tag, in) : in.skipField(tag))) {
        throw new InvalidProtocolBufferException("a group ends that never began");
      }
    }
    return fields.build();
  }

  /** Returns a singular message's bytes. If it comes in several pieces, they are merged. */
  static ByteString message(UnknownFieldSet in, FieldDescriptor field) {
    UnknownFieldSet.Field sent = in.getField(field.getNumber());
    return ByteString.copyFrom(
        sent.getGroupList().isEmpty()
            ? sent.getLengthDelimitedList()
            : sent.getGroupList().stream().map(UnknownFieldSet::toByteString).toList());
  }

  /** Returns the key that a message holds here, as text. */
  String keyIn(ByteString message) throws IOException, Refusal {
    ByteString inner = message;
    for (FieldDescriptor parent : parents) {
      inner = message(fieldsOf(inner, number -> number == parent.getNumber()), parent);
    }
    UnknownFieldSet.Field field =
        fieldsOf(inner, number -> number == last.getNumber()).getField(last.getNumber());
    return textOf(field, last);
  }

  /** Returns the value of a string or number field. */
  static String textOf(UnknownFieldSet.Field field, FieldDescriptor as) {
    long varint = lastOf(field.getVarintList(), 0L);
    return switch (as.getType()) {
      case INT32, INT64 -> Long.toString(varint);
      case UINT32, UINT64 -> Long.toUnsignedString(varint);
      case SINT32, SINT64 -> Long.toString(CodedInputStream.decodeZigZag64(varint));
      case FIXED32 -> Integer.toUnsignedString(lastOf(field.getFixed32List(), 0));
      case SFIXED32 -> Integer.toString(lastOf(field.getFixed32List(), 0));
      case FIXED64 -> Long.toUnsignedString(lastOf(field.getFixed64List(), 0L));
      case SFIXED64 -> Long.toString(lastOf(field.getFixed64List(), 0L));
      case FLOAT -> Float.toString(Float.intBitsToFloat(lastOf(field.getFixed32List(), 0)));
      case DOUBLE -> Double.toString(Double.longBitsToDouble(lastOf(field.getFixed64List(), 0L)));
      default -> lastOf(field.getLengthDelimitedList(), ByteString.EMPTY).toStringUtf8();
    };
  }

  /** A field that has its default value is not sent. */
  static <T> T lastOf(List<T> values, T usual) {
    return values.isEmpty() ? usual : values.get(values.size() - 1);
  }
}
