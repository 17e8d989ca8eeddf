package io.tailblame.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedPolicyTest {
  @TempDir Path directory;

  private final List<Policy> applied = new CopyOnWriteArrayList<>();

  private static Policy policy(long counter) {
    return new Policy(
        new PolicyVersion(counter, "c", 1),
        new Allocation(Allocation.Mode.HARD, Map.of("a", new Share((int) counter, 0, true))));
  }

  @Test
  void savesBeforeItAppliesAndRefusesWhatIsNotNewer() throws IOException {
    PolicyFile file = new PolicyFile(directory.resolve("new/state"));
    List<Policy> onDisk = new CopyOnWriteArrayList<>();
    try (PolicyKeeper keeper = new PolicyKeeper(file, policy -> onDisk.add(file.load()))) {
      keeper.offer(policy(5));
      Await.until("it is applied", () -> onDisk.size() == 1);
      List.of(4, 5, 6, 3).forEach(counter -> keeper.offer(policy(counter)));
      Await.until("the newer one is applied", () -> onDisk.size() == 2);
    }
    assertThat(onDisk).containsExactly(policy(5), policy(6));

    try (PolicyKeeper restarted = new PolicyKeeper(file, applied::add)) {
      assertThat(applied).containsExactly(policy(6));
      restarted.offer(policy(2));
    }
    assertThat(file.load()).isEqualTo(policy(6));
  }

  @Test
  void makesItsDirectoryAgainIfThatIsDeleted() throws IOException {
    PolicyFile file = new PolicyFile(directory.resolve("state"));
    file.save(policy(4));
    Files.delete(directory.resolve("state/policy"));
    Files.delete(directory.resolve("state"));
    file.save(policy(5));

    assertThat(file.load()).isEqualTo(policy(5));
  }

  @Test
  void aRestartDoesNotBringBackAFetchBudget() throws IOException {
    PolicyFile file = new PolicyFile(directory);
    Allocation paced = policy(5).allocation().withFetchBudgets(Map.of("a", 0.1f));
    file.save(new Policy(policy(5).version(), paced));

    new PolicyKeeper(file, applied::add).close();

    assertThat(applied).containsExactly(policy(5));
  }

  @Test
  void appliesNothingThatItCannotSaveAndThenCatchesUp() throws IOException {
    PolicyFile file = new PolicyFile(directory);
    Path obstacle = Files.createDirectory(directory.resolve("policy.new"));
    try (PolicyKeeper keeper = new PolicyKeeper(file, applied::add)) {
      for (int counter = 1; counter < 1000; counter++) {
        keeper.offer(policy(counter));
      }
      assertThatThrownBy(() -> file.save(policy(1))).isInstanceOf(IOException.class);
      assertThat(applied).isEmpty();

      Files.delete(obstacle);
      keeper.offer(policy(1000));
      Await.until("it is applied", () -> applied.contains(policy(1000)));
    }
  }

  @Test
  void anEmptyDamagedOrHugeFileMakesANewServer() throws IOException {
    PolicyFile file = new PolicyFile(directory);
    assertThat(file.load()).isEqualTo(Policy.INITIAL);
    for (int bytes : new int[] {0, 3, 100, 8 << 20}) {
      Files.write(directory.resolve("policy"), new byte[bytes]);
      assertThat(file.load()).isEqualTo(Policy.INITIAL);
    }
    file.save(policy(1));
    assertThat(file.load()).isEqualTo(policy(1));
  }

  @Test
  void aFileInFormatOneMakesANewServer() throws IOException {
    String saved =
        "54424c5001000000000000000c0163fffffffffffffffb00020161e0dc2af0a204010162e0a712000001f056c8";
    Files.write(directory.resolve("policy"), ByteBufUtil.decodeHexDump(saved));

    assertThat(new PolicyFile(directory).load()).isEqualTo(Policy.INITIAL);
  }

  @Test
  void loadsAFileThatVersionTwoSaved() throws IOException {
    String saved =
        "54424c5002000000000000000c0163fffffffffffffffb00010161e0dc2a"
            + "f0a2040101c0cf24a0f7363f0000000101613e800000626953a3";
    Files.write(directory.resolve("policy"), ByteBufUtil.decodeHexDump(saved));
    Share share = new Share(700_000, 70_000, true, true, new Terms(600_000, 900_000, 0.5f));

    assertThat(new PolicyFile(directory).load())
        .isEqualTo(
            new Policy(
                new PolicyVersion(12, "c", -5),
                new Allocation(Allocation.Mode.LENDING, Map.of("a", share), Map.of("a", 0.25f))));
  }

  @Test
  void namesAFormatFromALaterRelease() {
    ByteBuffer later = ByteBuffer.wrap(saved()).put(4, (byte) 3);
    CRC32C crc = new CRC32C();
    crc.update(later.array(), 0, later.limit() - 4);
    later.putInt(later.limit() - 4, (int) crc.getValue());

    assertThatThrownBy(() -> PolicyFile.decode(later.array())).hasMessageContaining("format 3");
  }

  @Test
  void noDamageGivesADifferentPolicy() {
    Fuzz.parser(
        List.of(saved()),
        input -> assertThat(PolicyFile.decode(ByteBufUtil.getBytes(input))).isEqualTo(policy(9)));
  }

  private static byte[] saved() {
    return Fuzz.bytes(out -> out.writeBytes(PolicyFile.encode(policy(9))));
  }

  @Test
  void aFileThatNobodyAskedForHoldsNoPolicyBack() throws IOException {
    Path blocked = Files.createFile(directory.resolve("no directory")).resolve("policy");
    var applied = new CompletableFuture<Policy>();
    var policy = new Policy(new PolicyVersion(1, "c", 1), Allocation.SHARED);
    try (var keeper = new PolicyKeeper(PolicyFile.ifPossible(blocked), applied::complete)) {
      keeper.offer(policy);

      assertThat(applied).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(policy);
    }
  }
}
