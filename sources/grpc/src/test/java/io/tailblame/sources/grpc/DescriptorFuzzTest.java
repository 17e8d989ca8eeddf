package io.tailblame.sources.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.fuzz.Fuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Descriptors come from a file, or from the service itself by reflection. */
class DescriptorFuzzTest {
  @Test
  void aDamagedDescriptorSetIsRefusedOrFitsTheMethod() {
    GrpcBackend backend =
        GrpcBackend.at("grpc://127.0.0.1:1")
            .method("shop.Prices/BatchGet")
            .request("{\"skus\": [\"{key...}\"]}")
            .items("prices")
            .keyField("sku")
            .format(ValueFormat.JSON);
    Fuzzer.of(List.of(PriceServer.DESCRIPTOR_SET))
        .refusingWith(IllegalArgumentException.class)
        .allowingBytes(2 << 20)
        .run(
            input ->
                assertThat(new BoundMethod(backend.shape(), ProtoFiles.of(input)).splitter())
                    .isNotNull());
  }
}
