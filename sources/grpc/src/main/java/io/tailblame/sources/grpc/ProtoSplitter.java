package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.Layout;
import io.tailblame.sources.templates.Members;
import io.tailblame.sources.templates.Reply;
import io.tailblame.sources.templates.ReplyRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts the reply to a batch into its items. Safe to share among threads. */
final class ProtoSplitter {
  private final FieldPath items;
  private final List<FieldPath> keyFields;

  /** Where an entry has its item, if the items are a map. */
  private final @Nullable FieldDescriptor mapValue;

  private final List<String> names;
  private final ReplyRules itemRules;
  private final ReplyRules envelopeRules;
  private final Supplier<Members> newItem;
  private final Supplier<Members> newEnvelope;

  ProtoSplitter(
      Descriptor reply, String itemsPath, List<String> keyPaths, Layout layout, ReplyRules rules) {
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
    if (field.isMapField() != (keyPaths.isEmpty() && layout == Layout.KEYED)) {
      throw new IllegalArgumentException(
          field.isMapField()
              ? "the items are a map, which has keys of its own; remove key_field and in_order"
              : "set key_field to the field that holds each item's key, or set in_order");
    }
    List<String> paths = field.isMapField() ? List.of("key") : keyPaths;
    keyFields = paths.stream().map(path -> FieldPath.toKey(field.getMessageType(), path)).toList();
    List<FieldDescriptor> way = Stream.concat(items.parents().stream(), Stream.of(field)).toList();
    names = way.stream().map(FieldDescriptor::getName).toList();
    itemRules = RpcStatuses.addTo(rules, itemType());
    envelopeRules = RpcStatuses.addToEnvelope(rules, way);
    newItem = itemRules.forItems(List.of());
    newEnvelope = envelopeRules.forEnvelopes(names.size());
  }

  Descriptor itemType() {
    return requireNonNullElse(mapValue, items.last()).getMessageType();
  }

  Reply split(byte[] bytes) throws Refusal {
    Reply reply = new Reply(envelopeRules, names, newEnvelope.get());
    Members around = newEnvelope.get();
    try {
      ByteString message = UnsafeByteOperations.unsafeWrap(bytes);
      List<String> path = List.of();
      for (FieldDescriptor parent : items.parents()) {
        message = ByteString.copyFrom(readAround(parent, message, path, around, reply));
        path = Members.inside(path, parent.getName());
      }
      for (ByteString item : readAround(items.last(), message, path, around, reply)) {
        reply.items.add(read(item, reply.items.size()));
      }
      reply.envelope.add(around, /* errorsArePlaced= */ false);
      return reply;
    } catch (IOException e) {
      throw misfit();
    }
  }

  /** Returns what one field of a message holds, and notes the other fields in the envelope. */
  private List<ByteString> readAround(
      FieldDescriptor own, ByteString message, List<String> path, Members around, Reply reply)
      throws Refusal, IOException {
    Descriptor type = own.getContainingType();
    UnknownFieldSet fields = allOf(message);
    List<ByteString> content = fields.getField(own.getNumber()).getLengthDelimitedList();
    // A reply in another schema would look like one with no items, so it is not taken for one.
    for (int number : fields.asMap().keySet()) {
      if (content.isEmpty()
          && (number == own.getNumber() || type.findFieldByNumber(number) == null)) {
        reply.missingList = Refusal.reasonFor(misfit());
      }
    }
    if (envelopeRules.marksSuccess() && !content.isEmpty()) {
      around.put(Members.inside(path, own.getName()), null, /* isSet= */ true);
    }
    ProtoMembers.read(message, type, path, own.getNumber(), around);
    return content;
  }

  private static UnknownFieldSet allOf(ByteString message) throws IOException, Refusal {
    return FieldPath.fieldsOf(message, number -> true);
  }

  private Reply.Item read(ByteString item, int index) throws IOException, Refusal {
    List<String> id = new ArrayList<>();
    for (FieldPath keyField : keyFields) {
      id.add(keyField.keyIn(item));
    }
    ByteString value = mapValue == null ? item : FieldPath.message(allOf(item), mapValue);
    Members members = newItem.get();
    ProtoMembers.read(value, itemType(), List.of(), 0, members);
    return new Reply.Item(
        id.isEmpty() ? List.of(Integer.toString(index)) : id,
        Value.wrap(value.toByteArray()),
        itemRules.ofItem(members));
  }

  static Refusal misfit() {
    return new Refusal("the reply does not fit the method's descriptor; update descriptor_set");
  }
}
