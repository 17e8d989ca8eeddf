package io.tailblame.sources.grpc;

import static io.tailblame.sources.templates.ReplySigns.MAX_TEXT_CHARS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;

/** Writes the strings and numbers at the start of a repeated field, with a space after each. */
final class ListText {
  private final StringBuilder text = new StringBuilder();

  private ListText() {}

  static String of(UnknownFieldSet.Field list, FieldDescriptor field) {
    ListText all = new ListText();
    all.add(list.getVarintList());
    int leftBytes = MAX_TEXT_CHARS;
    for (ByteString element : list.getLengthDelimitedList()) {
      if (element.size() > leftBytes) {
        all.add(element);
        break;
      }
      all.add(parse(element, field));
      leftBytes -= Math.max(1, element.size());
    }
    return all.text.toString();
  }

  /** Returns the bytes themselves if they do not fit the field. Their strings still show. */
  private static Object parse(ByteString element, FieldDescriptor field) {
    UnknownFieldSet.Field one =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(element).build();
    UnknownFieldSet holder = UnknownFieldSet.newBuilder().addField(field.getNumber(), one).build();
    try {
      return DynamicMessage.newBuilder(field.getContainingType())
          .mergeFrom(holder.toByteString())
          .buildPartial();
    } catch (InvalidProtocolBufferException e) {
      return element;
    }
  }

  private void add(Object value) {
    if (text.length() >= MAX_TEXT_CHARS) {
      return;
    }
    if (value instanceof String || value instanceof Number) {
      text.append(value).append(' ');
    } else if (value instanceof ByteString bytes) {
      add(bytes.substring(0, Math.min(bytes.size(), MAX_TEXT_CHARS)).toStringUtf8());
    } else if (value instanceof List<?> list) {
      list.forEach(this::add);
    } else if (value instanceof Message message) {
      message.getAllFields().values().forEach(this::add);
      if (!message.getUnknownFields().asMap().isEmpty()) {
        add(message.getUnknownFields().toByteString());
      }
    }
  }
}
