package io.tailblame.cluster;

import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that starts on controller c's policy 3, and hears its peers first. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class PeerPoliciesTest {
  @Parameter boolean aControllerAnswers;
  @TempDir Path directory;

  @Test
  void anEarlierPolicyOfItsOwnControllerIsNotTakenThoughEveryPeerRunsIt() throws IOException {
    assertThat(appliedAfterHearing(policy(2, "c"), policy(2, "c"), policy(1, "c")))
        .containsExactly(policy(3, "c"));
  }

  /** Its disk may be an old copy. If it had run 9, going with the others would be going back. */
  @Test
  void aLaterOneIsTakenThoughMostRunALowerOneOfAnother() throws IOException {
    assertThat(appliedAfterHearing(policy(5, "d"), policy(9, "c"), policy(5, "d"), policy(5, "d")))
        .containsExactly(policy(3, "c"), policy(9, "c"));
  }

  @Test
  void aLaterPolicyGivesWayToAHigherOneThatMostPeersRun() throws IOException {
    assertThat(appliedAfterHearing(policy(4, "c"), policy(5, "d"), policy(5, "d"), policy(5, "d")))
        .isSortedAccordingTo(comparing(Policy::version))
        .endsWith(policy(5, "d"));
  }

  private List<Policy> appliedAfterHearing(Policy... peers) throws IOException {
    PolicyFile file = new PolicyFile(directory);
    file.save(policy(3, "c"));
    List<Policy> applied = new CopyOnWriteArrayList<>();
    try (PolicyKeeper keeper = new PolicyKeeper(file, applied::add)) {
      for (Policy policy : peers) {
        keeper.offerFromPeer(policy);
      }
      CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
      if (aControllerAnswers) {
        keeper.directed(() -> caughtUp.complete(true));
      } else {
        keeper.followPeers(() -> caughtUp.complete(true));
      }
      caughtUp.join();
    }
    return applied;
  }

  private static Policy policy(long counter, String controller) {
    return new Policy(new PolicyVersion(counter, controller, 1), Allocation.SHARED);
  }
}
