package io.tailblame.sources.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.WrappersProto;
import io.tailblame.sources.templates.Members;
import io.tailblame.sources.templates.ReplyRules;
import io.tailblame.sources.templates.Verdict;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtoMembersTest {
  private static final String SCHEMA =
      """
      name: "price.proto" package: "shop" dependency: "google/protobuf/wrappers.proto"
      message_type { name: "Price"
        field { name: "price" number: 1 type: TYPE_DOUBLE }
        field { name: "weight" number: 2 type: TYPE_FLOAT }
        field { name: "sold" number: 3 type_name: ".google.protobuf.BoolValue" }
        field { name: "success" number: 4 type: TYPE_BOOL }
        field { name: "tries" number: 5 type: TYPE_INT32 default_value: "3" }
        field { name: "head" number: 6 type_name: "Price" } }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          no price             | price: 0.0           | price: 9.5
          price = -1           | price: -1.0          | price: 1.0
          weight = 0.1         | weight: 0.1          | weight: 0.2
          sold = false         | sold {}              | sold { value: true }
          sold = null          | price: 1.0           | sold {}
          success = false      | price: 1.0           | success: true
          success = null       | price: 1.0           | success: true
          tries = 3            | price: 1.0           | tries: 0
          head.success = false | price: 1.0           | head { success: true }
          head.tries != 3      | head { tries: 4 }    | price: 1.0
          """)
  void aConditionReadsEachKindOfFieldAsItsSchemaSays(String failed, String bad, String good)
      throws Exception {
    ReplyRules rules = ReplyRules.NONE.with(ReplyRules.FAILED, failed);

    assertThat(judge(rules, bad)).isEqualTo(Verdict.FAILED);
    assertThat(judge(rules, good)).isEqualTo(Verdict.GOOD);
  }

  private static Verdict judge(ReplyRules rules, String text) throws Exception {
    Descriptor price =
        FileDescriptor.buildFrom(
                TextFormat.parse(SCHEMA, FileDescriptorProto.class),
                new FileDescriptor[] {WrappersProto.getDescriptor()})
            .findMessageTypeByName("Price");
    DynamicMessage.Builder message = DynamicMessage.newBuilder(price);
    TextFormat.merge(text, message);
    Members members = rules.forItems(List.of()).get();
    ProtoMembers.read(message.build().toByteString(), price, List.of(), 0, members);
    return rules.ofWhole(members);
  }
}
