package io.epochstream.testkit.simulation;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.EventLoop;
import java.lang.instrument.ClassDefinition;
import java.util.List;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.AsmVisitorWrapper.ForDeclaredMethods;
import net.bytebuddy.asm.AsmVisitorWrapper.ForDeclaredMethods.MethodVisitorWrapper;
import net.bytebuddy.asm.MemberSubstitution;
import net.bytebuddy.dynamic.ClassFileLocator;

/** A change to the bytecode of one production method, so that production needs no bug switches. */
record PlantedBug(
    String description, String className, String methodName, MethodVisitorWrapper patch) {
  static final PlantedBug NO_RECOVERY_RULE =
      new PlantedBug(
          "no recovery rule",
          "replication.recovery.Recovery",
          "hasEnoughReplies",
          Advice.to(ReturnTrue.class));

  /** Needs a rollback in the middle of an election, which only {@link OldDiskTest} arranges. */
  static final PlantedBug NO_TERM_ADOPTION =
      new PlantedBug(
          "no term adoption",
          "replication.recovery.Recovery",
          "evaluateReplies",
          removeCalls("saveTerm"));

  /** Damages a segment, which stops its node before any wrong answer. See {@link PowerLossTest}. */
  static final PlantedBug NO_SEGMENT_FSYNC =
      new PlantedBug(
          "no segment fsync", "storage.segment.SegmentWriter", "appendRows", removeCalls("sync"));

  static final PlantedBug NO_DURABLE_SPLIT_COMMIT =
      new PlantedBug(
          "no durable commit of a split",
          "replication.ReplicationService",
          "startChildGroup",
          removeCalls("saveCommitIndex"));

  /** That save would hide {@link #NO_DURABLE_SPLIT_COMMIT} 100 ms after the split. */
  static final PlantedBug NO_PERIODIC_COMMIT_INDEX =
      new PlantedBug(
          "no periodic save of the commit index",
          "replication.replica.Checkpointer",
          "saveCommitIndex",
          removeCalls("saveCommitIndex"));

  static final PlantedBug SNAPSHOT_SKIPS_SPLIT =
      new PlantedBug(
          "a snapshot skips a split",
          "replication.recovery.StateTransfer",
          "startInstallation",
          removeCalls("applyLoggedSplit"));

  /**
   * Needs a copy that outlives its command, which random seeds rarely produce. See {@link
   * AbandonedCommandTest}.
   */
  static final PlantedBug NO_COMMAND_DEADLINE =
      new PlantedBug(
          "a command has no deadline",
          "gateway.session.SessionCall",
          "findOrderRefusal",
          removeCalls("hasClockReached"));

  /** Returns the bugs that random seeds must expose. */
  static List<PlantedBug> listBugs() {
    return List.of(
        new PlantedBug("no fsync", "storage.wal.BlockWriter", "writeBlock", removeCalls("sync")),
        new PlantedBug(
            "no fence check on open",
            "core.TaskFences",
            "isAboveFence",
            Advice.to(ReturnTrue.class)),
        new PlantedBug(
            "no fencing of predecessors",
            "core.AttemptWrites",
            "executeOpen",
            removeCalls("enforceFences")),
        NO_RECOVERY_RULE,
        new PlantedBug(
            "followers wait for a restarted leader",
            "replication.raft.RaftConsensus",
            "onSessionChange",
            removeCalls("forgetLeader")),
        new PlantedBug(
            "shard time follows the wall clock",
            "shard.state.ShardClock",
            "getTimeMs",
            Advice.to(FollowWallClock.class)),
        new PlantedBug(
            "a fixed expiry trusts the latest wall clock",
            "core.StreamLifecycle",
            "runMaintenance",
            removeCalls("isFixedExpiryPremature")),
        new PlantedBug(
            "a request has no age",
            "shard.leader.ExpiryScheduler",
            "isMaintenanceDue",
            removeCalls("getAgeNanos")),
        new PlantedBug(
            "a lease postpones no expiry",
            "core.StreamHeader",
            "getTtlDeadlineMs",
            removeCalls("getLatestEndMs")),
        new PlantedBug(
            "a command overtakes its deferred predecessor",
            "gateway.session.DeferredCommands",
            "containsId",
            Advice.to(ReturnFalse.class)),
        new PlantedBug(
            "acknowledgement before the majority",
            "replication.raft.Leadership",
            "computeQuorumValue",
            Advice.to(CommitAlone.class)),
        new PlantedBug(
            "read without confirmed leadership",
            "replication.raft.Leadership",
            "computeQuorumValue",
            Advice.to(ConfirmAlone.class)),
        new PlantedBug(
            "follower read without a read index",
            "replication.replica.Replica",
            "awaitReadIndex",
            Advice.to(RunCallbackAtOnce.class)));
  }

  /** Returns the bugs that {@link SavepointWorkload} must expose. */
  static List<PlantedBug> listSavepointBugs() {
    return List.of(
        new PlantedBug(
            "a cursor continues across a rollback",
            "client.tail.DeliveredState",
            "isContinuedBy",
            Advice.to(ReturnTrue.class)),
        new PlantedBug(
            "a resumed reader commits its provisional copy",
            "client.tail.StreamFeed",
            "createPage",
            removeCalls("hasRollbacks")));
  }

  static MethodVisitorWrapper removeCalls(String calledMethodName) {
    return MemberSubstitution.strict().method(named(calledMethodName)).stub();
  }

  /** Runs {@code action} with the bug present in this JVM. */
  void runPlanted(Runnable action) throws Exception {
    Class<?> type = Class.forName("io.epochstream." + className);
    assertThat(type).hasDeclaredMethods(methodName);
    byte[] patched =
        new ByteBuddy()
            .redefine(type)
            .visit(new ForDeclaredMethods().method(named(methodName), patch))
            .make()
            .getBytes();
    ByteBuddyAgent.install().redefineClasses(new ClassDefinition(type, patched));
    try {
      action.run();
    } finally {
      ByteBuddyAgent.install()
          .redefineClasses(new ClassDefinition(type, ClassFileLocator.ForClassLoader.read(type)));
    }
  }

  @Override
  public String toString() {
    return description;
  }

  @SuppressWarnings("UnusedVariable") // Advice reads the assigned parameter.
  static final class ReturnTrue {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) boolean result) {
      result = true;
    }
  }

  @SuppressWarnings("UnusedVariable") // Advice reads the assigned parameter.
  static final class ReturnFalse {
    @Advice.OnMethodExit
    static void replaceResult(@Advice.Return(readOnly = false) boolean result) {
      result = false;
    }
  }

  static final class FollowWallClock {
    @Advice.OnMethodExit
    static void replaceResult(
        @Advice.FieldValue("loop") EventLoop loop, @Advice.Return(readOnly = false) long result) {
      result = Math.max(result, loop.currentTimeMillis());
    }
  }

  /** The leader's own value is its durable index for a commit, and the maximum for a read. */
  static final class CommitAlone {
    @Advice.OnMethodExit
    static void replaceResult(
        @Advice.Argument(0) long localValue, @Advice.Return(readOnly = false) long result) {
      result = localValue == Long.MAX_VALUE ? result : localValue;
    }
  }

  static final class RunCallbackAtOnce {
    @Advice.OnMethodEnter
    static void runCallback(@Advice.Argument(0) Runnable callback) {
      callback.run();
    }
  }

  static final class ConfirmAlone {
    @Advice.OnMethodExit
    static void replaceResult(
        @Advice.Argument(0) long localValue, @Advice.Return(readOnly = false) long result) {
      result = localValue == Long.MAX_VALUE ? localValue : result;
    }
  }
}
