package io.tailblame.sources.grpc;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;

/**
 * Rewrites a file of Protobuf's editions as proto2, which reads the same bytes. Protobuf 3 ignores
 * such a file's features, so it would drop a field that is set to zero, or sent as a group.
 */
final class Editions {
  private Editions() {}

  static FileDescriptorProto asProto2(FileDescriptorProto file) {
    if (!file.getSyntax().equals("editions")) {
      return file;
    }
    FileDescriptorProto.Builder older = file.toBuilder().setSyntax("proto2").clearEdition();
    FeatureSet features = file.getOptions().getFeatures();
    older.getMessageTypeBuilderList().forEach(type -> markGroups(type, features));
    return older.build();
  }

  private static void markGroups(DescriptorProto.Builder type, FeatureSet ofFile) {
    if (type.getOptions().getMapEntry()) {
      return;
    }
    type.getNestedTypeBuilderList().forEach(nested -> markGroups(nested, ofFile));
    for (FieldDescriptorProto.Builder field : type.getFieldBuilderList()) {
      FeatureSet features = ofFile.toBuilder().mergeFrom(field.getOptions().getFeatures()).build();
      if (features.getMessageEncoding() == FeatureSet.MessageEncoding.DELIMITED
          && field.getType() == FieldDescriptorProto.Type.TYPE_MESSAGE
          && !isMap(type, field.getTypeName())) {
        field.setType(FieldDescriptorProto.Type.TYPE_GROUP);
      }
    }
  }

  private static boolean isMap(DescriptorProto.Builder owner, String typeName) {
    return owner.getNestedTypeList().stream()
        .anyMatch(it -> it.getOptions().getMapEntry() && typeName.endsWith("." + it.getName()));
  }
}
