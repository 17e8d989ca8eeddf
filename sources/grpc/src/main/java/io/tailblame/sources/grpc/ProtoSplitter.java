package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher.ReplyItem;
import io.tailblame.sources.templates.ReplySigns;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts the reply to a batch into its items. Safe to share among threads. */
final class ProtoSplitter {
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
      UnknownFieldSet message = UnknownFieldSet.parseFrom(reply);
      for (FieldDescriptor parent : items.parents()) {
        readNeighbours(message, parent, signs);
        message = UnknownFieldSet.parseFrom(FieldPath.message(message, parent));
      }
      readNeighbours(message, items.last(), signs);
      List<ReplyItem> all = new ArrayList<>();
      for (ByteString item : message.getField(items.last().getNumber()).getLengthDelimitedList()) {
        all.add(read(item));
      }
      return all;
    } catch (InvalidProtocolBufferException e) {
      throw misfit();
    }
  }

  /** A reply in another schema would look like one with no items, so that is refused. */
  private static void readNeighbours(UnknownFieldSet message, FieldDescriptor own, ReplySigns signs)
      throws Refusal, InvalidProtocolBufferException {
    Descriptor type = own.getContainingType();
    boolean hasOwn = !message.getField(own.getNumber()).getLengthDelimitedList().isEmpty();
    for (int number : message.asMap().keySet()) {
      if (!hasOwn && (number == own.getNumber() || type.findFieldByNumber(number) == null)) {
        throw misfit();
      }
    }
    for (FieldDescriptor field : type.getFields()) {
      if (!field.equals(own)) {
        note(message, field, signs);
        if (!field.isRepeated()
            && field.getType() == FieldDescriptor.Type.MESSAGE
            && message.hasField(field.getNumber())) {
          UnknownFieldSet inner = UnknownFieldSet.parseFrom(FieldPath.message(message, field));
          field.getMessageType().getFields().forEach(each -> note(inner, each, signs));
        }
      }
    }
  }

  private static void note(UnknownFieldSet message, FieldDescriptor field, ReplySigns signs) {
    UnknownFieldSet.Field sent = message.getField(field.getNumber());
    if (isFilled(sent)) {
      signs.noteFilled(field.getName(), field.isRepeated() ? null : textOf(sent, field));
    } else if (field.getType() == FieldDescriptor.Type.BOOL) {
      signs.noteFalse(field.getName());
    }
  }

  /** A number is marked, since a status of 1 means success to some services, but not in gRPC. */
  private static @Nullable String textOf(UnknownFieldSet.Field sent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case STRING -> ByteString.copyFrom(sent.getLengthDelimitedList()).toStringUtf8();
      case INT, LONG, ENUM -> "number " + sent.getVarintList();
      default -> null;
    };
  }

  private static boolean isFilled(UnknownFieldSet.Field field) {
    return field.getVarintList().stream().anyMatch(number -> number != 0)
        || !field.getLengthDelimitedList().stream().allMatch(ByteString::isEmpty);
  }

  private ReplyItem read(ByteString item) throws InvalidProtocolBufferException {
    UnknownFieldSet fields = UnknownFieldSet.parseFrom(item);
    List<String> id = new ArrayList<>();
    for (FieldPath keyField : keyFields) {
      id.add(keyField.keyIn(fields));
    }
    ByteString value = mapValue == null ? item : FieldPath.message(fields, mapValue);
    return new ReplyItem(id, Value.wrap(value.toByteArray()));
  }

  static Refusal misfit() {
    return new Refusal("the reply does not fit the method's descriptor; update descriptor_set");
  }
}
