package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.SelfSigned;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker that asks for a certificate and a password, and for a new login every second. */
class KafkaLoginTest {
  private static final String SETTINGS =
      """
      SECURE://127.0.0.1:%d
      ssl.keystore.type=PEM
      ssl.keystore.location=%s
      ssl.truststore.type=PEM
      ssl.truststore.location=%s
      listener.name.secure.ssl.client.auth=required
      sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
      listener.name.secure.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_plain="word";
      listener.name.secure.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
      listener.name.secure.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
      connections.max.reauth.ms=1000
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      super.users=User:ANONYMOUS
      """;
  private static final int PORT = Child.freePort();

  @TempDir private static Path folder;
  @AutoClose private static ScratchKafka kafka;
  private static ClientTls tls;

  private final String topic = kafka.newTopic(2);

  @BeforeAll
  static void startTheBroker() throws Exception {
    Path certificate = folder.resolve("certificate.pem");
    Path key = folder.resolve("key.pem");
    new SelfSigned().writePem(certificate, key);
    Path both =
        Files.writeString(
            folder.resolve("both.pem"), Files.readString(key) + Files.readString(certificate));
    kafka = new ScratchKafka(SETTINGS.formatted(PORT, both, certificate));
    tls = ClientTls.of(certificate, certificate, key);
  }

  private OpenFeed open(ClientTls files, String mechanism, String user, Supplier<String> password) {
    KafkaCluster cluster =
        KafkaCluster.at("127.0.0.1:" + PORT).withTls(files).withSasl(mechanism, user, password);
    return FeedChecks.unsweptService(cluster).topic(topic, "$key").openFeed();
  }

  private void allow(String user, AclOperation... operations) throws Exception {
    var resource = new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL);
    for (AclOperation operation : operations) {
      var entry = new AccessControlEntry("User:" + user, "*", operation, AclPermissionType.ALLOW);
      kafka.admin().createAcls(List.of(new AclBinding(resource, entry))).all().get();
    }
  }

  private void allowWhatTheManualLists(String user) throws Exception {
    allow(user, AclOperation.READ, AclOperation.WRITE, AclOperation.DESCRIBE_CONFIGS);
  }

  private static void setPassword(String user, ScramMechanism mechanism, String password)
      throws Exception {
    var credential =
        new UserScramCredentialUpsertion(user, new ScramCredentialInfo(mechanism, 4096), password);
    kafka.admin().alterUserScramCredentials(List.of(credential)).all().get();
  }

  @Test
  void aPasswordRotatesWithNoResetEvenIfTheBrokerGetsItLast() throws Exception {
    allowWhatTheManualLists("rotor");
    setPassword("rotor", ScramMechanism.SCRAM_SHA_512, "first");
    AtomicReference<String> password = new AtomicReference<>("first");
    try (OpenFeed feed = open(tls, "SCRAM-SHA-512", "rotor", password::get)) {
      FeedReader reader = FeedReader.caughtUp(feed);
      password.set("a \"second\"; \\n $0 // pässword");
      letTheBoundPass();
      assertThat(reader.catchUp()).isEmpty();

      setPassword("rotor", ScramMechanism.SCRAM_SHA_512, password.get());
      letTheBoundPass();
      kafka.send(topic, "rotated", "");
      assertThat(reader.catchUp()).containsExactly("rotated");
    }
  }

  @Test
  void aPlainLoginWorksButNotWithAWrongPasswordOrAnUntrustedBroker() throws Exception {
    allowWhatTheManualLists("plain");
    try (OpenFeed right = open(tls, "plain", "plain", () -> "word");
        OpenFeed wrong = open(tls, "PLAIN", "plain", () -> "guess");
        OpenFeed untrusting = open(ClientTls.JVM, "PLAIN", "plain", () -> "word")) {
      FeedReader.caughtUp(right);
      FeedReader.awaitRefusal(wrong, "Invalid username or password");
      FeedReader.awaitRefusal(untrusting, "certification path");
    }
  }

  @Test
  void aUserWhoMayNotWriteProbesIsToldSo() throws Exception {
    allow("reader", AclOperation.READ, AclOperation.DESCRIBE_CONFIGS);
    setPassword("reader", ScramMechanism.SCRAM_SHA_256, "word");
    try (OpenFeed feed = open(tls, "SCRAM-SHA-256", "reader", () -> "word")) {
      FeedReader.awaitRefusal(feed, "cannot send a probe: TopicAuthorizationException");
    }
  }
}
