package io.tailblame.sources.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.rpc.StatusProto;
import io.tailblame.sources.templates.Layout;
import io.tailblame.sources.templates.Members;
import io.tailblame.sources.templates.ReplyRules;
import io.tailblame.sources.templates.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order has a {@code status} of its own, so its {@code google.rpc.Status} has another name. */
class RpcStatusesTest {
  private static final String SCHEMA =
      """
      name: "orders.proto" package: "shop" syntax: "proto3" dependency: "google/rpc/status.proto"
      message_type { name: "Order"
        field { name: "status" number: 1 type: TYPE_STRING }
        field { name: "last_failure" number: 2 type_name: ".google.rpc.Status" }
        field { name: "troubles" number: 3 type_name: ".google.rpc.Status" label: LABEL_REPEATED } }
      message_type { name: "Wrapped" field { name: "order" number: 1 type_name: "Order" } }
      message_type { name: "Page"
        field { name: "orders" number: 1 type_name: "Order" label: LABEL_REPEATED }
        field { name: "wrapped" number: 2 type_name: "Wrapped" label: LABEL_REPEATED }
        field { name: "refused" number: 3 type_name: "Order" label: LABEL_REPEATED } }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          orders  | status: "paid" last_failure {}            | GOOD
          orders  | last_failure { code: 14 }                 | FAILED
          orders  | last_failure { code: 5 }                  | ABSENT
          orders  | last_failure { code: 7 }                  | ABSENT
          orders  | troubles {} troubles {}                   | GOOD
          orders  | troubles { code: 5 } troubles { code: 4 } | FAILED
          wrapped | order { last_failure { code: 14 } }       | DOUBTFUL
          wrapped | order { last_failure { code: 5 } }        | DOUBTFUL
          """)
  void everyStatusIsJudgedWhateverItIsCalled(String items, String item, Verdict expected)
      throws Exception {
    Descriptor page = pageType();
    DynamicMessage.Builder reply = DynamicMessage.newBuilder(page);
    TextFormat.merge(items + " { " + item + " }", reply);
    ReplyRules rules =
        ReplyRules.NONE
            .with(ReplyRules.STANDARD, "google-rpc")
            .with(ReplyRules.ABSENT, "lastFailure.code = 7");

    var splitter = new ProtoSplitter(page, items, List.of(), Layout.IN_ORDER, rules);

    assertThat(splitter.split(reply.build().toByteArray()).items.get(0).verdict())
        .isEqualTo(expected);
  }

  @Test
  void aListBesideTheItemsShowsTheWorstStatusThatItsElementsHold() throws Exception {
    DynamicMessage.Builder reply = DynamicMessage.newBuilder(pageType());
    TextFormat.merge(
        "refused { last_failure { code: 5 } } refused { last_failure { code: 14 } }", reply);
    Members around = ReplyRules.NONE.forEnvelopes(1).get();

    ProtoMembers.read(
        reply.build().toByteString(), reply.getDescriptorForType(), List.of(), 1, around);

    assertThat(around.at(List.of("refused", "code")))
        .extracting(Members.Member::text)
        .isEqualTo("14");
  }

  private static Descriptor pageType() throws Exception {
    return FileDescriptor.buildFrom(
            TextFormat.parse(SCHEMA, FileDescriptorProto.class),
            new FileDescriptor[] {StatusProto.getDescriptor()})
        .findMessageTypeByName("Page");
  }
}
