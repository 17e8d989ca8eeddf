package io.tailblame.sources.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.testkit.SelfSigned;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpDatasetTest {
  @TempDir private Path folder;

  private static HttpBackend plain() {
    return HttpBackend.at("https://prices/{key}");
  }

  private ClientTls certificateOf(String tenant) throws Exception {
    Path pem = folder.resolve(tenant + ".pem");
    Path key = folder.resolve(tenant + ".key");
    new SelfSigned("DNS:" + tenant).writePem(pem, key);
    return ClientTls.of(null, pem, key);
  }

  @Test
  void everySettingButTheNumberOfConnectionsChangesTheDataset() throws Exception {
    Map<String, HttpBackend> changed = new HashMap<>();
    changed.put("at", HttpBackend.at("https://stock/{key}"));
    changed.put("posting", HttpBackend.posting("https://prices/{key}", "{}"));
    changed.put("key", plain().key("{a}:{b}"));
    changed.put("items", plain().items("rows"));
    changed.put("keyField", plain().keyField("id"));
    changed.put("separator", plain().separator(";"));
    changed.put("maxKeys", plain().maxKeys(5));
    changed.put("batchUrl", plain().batchUrl("https://prices/batch"));
    changed.put("feedUrl", plain().feedUrl("https://prices/changes"));
    changed.put("header", plain().header("X", "1"));
    changed.put("rotatingHeader", plain().rotatingHeader("Authorization", "shop", () -> "t"));
    changed.put("oauth", plain().oauth(ClientCredentials.of("https://login/", "shop", () -> "s")));
    changed.put("tls", plain().tls(certificateOf("live")));
    changed.put("cacheBuster", plain().cacheBuster(CacheBuster.ALWAYS));
    changed.put("standard", plain().standard("graphql"));
    changed.put("success", plain().success("ok"));
    changed.put("failed", plain().failed("ok"));
    changed.put("absent", plain().absent("ok"));
    changed.put("inOrder", plain().inOrder());
    changed.put("manyPerKey", plain().manyPerKey());
    changed.put("etags", plain().etags(true));
    changed.put("trust404", plain().trust404(true));
    changed.put("readsPrimary", plain().readsPrimary(false));

    changed.forEach(
        (name, backend) -> assertThat(backend.dataset()).as(name).isNotEqualTo(plain().dataset()));
    assertThat(HttpBackend.class.getMethods())
        .filteredOn(
            it -> it.getReturnType() == HttpBackend.class && !changed.containsKey(it.getName()))
        .extracting(Method::getName)
        .containsExactly("connections");
  }

  @Test
  void aCertificatesPathStandsForItsTenantUnlessAHeaderNamesTheData() throws Exception {
    HttpBackend sandbox = plain().tls(certificateOf("sandbox"));
    HttpBackend live = plain().tls(certificateOf("live"));

    assertThat(live.dataset()).isNotEqualTo(sandbox.dataset());
    assertThat(live.feedDataset()).isNotEqualTo(sandbox.feedDataset());
    assertThat(plain().tls(certificateOf("live")).dataset())
        .as("renewed in place")
        .isEqualTo(live.dataset());
    assertThat(live.header("Tailblame-Dataset", "shop").dataset())
        .isEqualTo(sandbox.header("Tailblame-Dataset", "shop").dataset());
  }
}
