package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher.ReplyItem;
import io.tailblame.sources.templates.ReplySigns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts the reply to a batch into its items. Safe to share among threads. */
final class ProtoSplitter {
  private static final int MAX_DEPTH = 8;

  private final FieldPath items;
  private final List<FieldPath> keyFields;

  /** Where an entry has its item, if the items are a map. */
  private final @Nullable FieldDescriptor mapValue;

  ProtoSplitter(Descriptor reply, String itemsPath, List<String> keyPaths) {
    items = FieldPath.of(reply, itemsPath);
    FieldDescriptor field = items.last();
    mapValue = field.isMapField() ? field.getMessageType().findFieldByName("value") : null;
    if (!field.isRepeated()
        || requireNonNullElse(mapValue, field).getType() != FieldDescriptor.Type.MESSAGE) {
      throw new IllegalArgumentException(
          "items must name a repeated field or a map of messages, which "
              + field.getFullName()
              + " is not");
    }
    if (field.isMapField() != keyPaths.isEmpty()) {
      throw new IllegalArgumentException(
          field.isMapField()
              ? "the items are a map, which has keys of its own; remove key_field"
              : "set key_field to the field that holds each item's key");
    }
    List<String> paths = field.isMapField() ? List.of("key") : keyPaths;
    keyFields = paths.stream().map(path -> FieldPath.toKey(field.getMessageType(), path)).toList();
  }

  Descriptor itemType() {
    return requireNonNullElse(mapValue, items.last()).getMessageType();
  }

  /** Returns the items, and notes in {@code signs} what the fields around them say. */
  List<ReplyItem> split(byte[] reply, ReplySigns signs) throws Refusal {
    try {
      UnknownFieldSet message = allOf(UnsafeByteOperations.unsafeWrap(reply));
      for (FieldDescriptor parent : items.parents()) {
        readNeighbours(message, parent, signs);
        message = allOf(FieldPath.message(message, parent));
      }
      readNeighbours(message, items.last(), signs);
      List<ReplyItem> all = new ArrayList<>();
      for (ByteString item : message.getField(items.last().getNumber()).getLengthDelimitedList()) {
        all.add(read(item));
      }
      return all;
    } catch (IOException e) {
      throw misfit();
    }
  }

  /** A reply in another schema would look like one with no items, so it is not taken for one. */
  private static void readNeighbours(UnknownFieldSet message, FieldDescriptor own, ReplySigns signs)
      throws Refusal, IOException {
    Descriptor type = own.getContainingType();
    boolean hasOwn = !message.getField(own.getNumber()).getLengthDelimitedList().isEmpty();
    for (int number : message.asMap().keySet()) {
      if (!hasOwn && (number == own.getNumber() || type.findFieldByNumber(number) == null)) {
        signs.noteNoList(Refusal.reasonFor(misfit()));
      }
    }
    for (FieldDescriptor field : type.getFields()) {
      if (!field.equals(own)) {
        note(message, field, signs, 0);
      }
    }
  }

  private static void note(
      UnknownFieldSet message, FieldDescriptor field, ReplySigns signs, int depth)
      throws IOException, Refusal {
    UnknownFieldSet.Field sent = message.getField(field.getNumber());
    boolean isSent = message.hasField(field.getNumber());
    if (field.isRepeated() || depth == MAX_DEPTH) {
      if (isFilled(sent)) {
        signs.noteOpaque(field.getName(), ListText.of(sent, field));
      }
    } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
      if (isSent || !field.hasPresence()) {
        noteEnum(field, FieldPath.lastOf(sent.getVarintList(), 0L), signs);
      }
    } else if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
      if (isSent || !field.hasPresence() || field.getType() == FieldDescriptor.Type.BOOL) {
        signs.noteScalar(field.getName(), textOf(sent, field));
      }
    } else if (isSent) {
      Descriptor type = field.getMessageType();
      UnknownFieldSet inner = allOf(FieldPath.message(message, field));
      signs.enter(field.getName());
      for (FieldDescriptor each : type.getFields()) {
        note(inner, each, signs, depth + 1);
      }
      if (inner.asMap().keySet().stream()
          .anyMatch(number -> type.findFieldByNumber(number) == null)) {
        signs.noteOpaque("", "");
      }
      signs.leave();
    }
  }

  private static void noteEnum(FieldDescriptor field, long number, ReplySigns signs) {
    EnumValueDescriptor value = field.getEnumType().findValueByNumber((int) number);
    signs.noteEnum(
        field.getName(),
        value == null ? Long.toString(number) : shortName(value),
        field.getEnumType().getValues().stream().map(ProtoSplitter::shortName).toList());
  }

  /** Protobuf's style starts each value with its type's name, as in {@code ERROR_CODE_NONE}. */
  private static String shortName(EnumValueDescriptor value) {
    String name = value.getName().replace("_", "");
    String type = value.getType().getName();
    boolean hasPrefix =
        name.length() > type.length() && name.regionMatches(true, 0, type, 0, type.length());
    return hasPrefix ? name.substring(type.length()) : name;
  }

  private static String textOf(UnknownFieldSet.Field sent, FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.BOOL
        ? String.valueOf(FieldPath.lastOf(sent.getVarintList(), 0L) != 0)
        : FieldPath.textOf(sent, field);
  }

  private static boolean isFilled(UnknownFieldSet.Field field) {
    return field.getVarintList().stream().anyMatch(number -> number != 0)
        || !field.getLengthDelimitedList().stream().allMatch(ByteString::isEmpty);
  }

  private static UnknownFieldSet allOf(ByteString message) throws IOException, Refusal {
    return FieldPath.fieldsOf(message, number -> true);
  }

  private ReplyItem read(ByteString item) throws IOException, Refusal {
    List<String> id = new ArrayList<>();
    for (FieldPath keyField : keyFields) {
      id.add(keyField.keyIn(item));
    }
    ByteString value = mapValue == null ? item : FieldPath.message(allOf(item), mapValue);
    return new ReplyItem(id, Value.wrap(value.toByteArray()));
  }

  static Refusal misfit() {
    return new Refusal("the reply does not fit the method's descriptor; update descriptor_set");
  }
}
