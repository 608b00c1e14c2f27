package io.epochstream.testkit.simulation;

import static io.epochstream.testkit.simulation.ResolverGroupFixture.createNames;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.Outcome;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.testkit.engine.EndedWorkflowList;
import io.epochstream.testkit.simulation.ResolverGroupFixture.ResolverProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs groups of resolvers against real nodes, in virtual time. */
class ResolverGroupTest {
  private static final int ENGINE_RATE = 20;

  /** So low a rate that visiting the streams of {@link #addRunningWorkflows} takes minutes. */
  private static final ResolverOptions OPTIONS =
      ResolverOptions.DEFAULT.withMaxRequestsPerSecond(ENGINE_RATE);

  @AutoClose private final ResolverGroupFixture group = new ResolverGroupFixture();
  private final List<String> streams = createNames("stream", 12);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 200})
  void totalLoadIsBoundedForAnyNumberOfResolvers(int resolverCount) {
    group.requestsPerCall = 3;
    group.prepareAttempts(createNames("prepared", 500));
    group.openAttempts(createNames("open", 500));
    group.startResolvers(resolverCount, OPTIONS);
    long engineCount = sumCounts(resolver -> resolver.engineRequestCount);
    long clusterCount = sumCounts(resolver -> resolver.clusterRequestCount);

    group.runForSeconds(20);

    assertThat((sumCounts(resolver -> resolver.engineRequestCount) - engineCount) / 20.0)
        .isBetween(0.9 * ENGINE_RATE, 1.05 * ENGINE_RATE);
    assertThat((sumCounts(resolver -> resolver.clusterRequestCount) - clusterCount) / 20.0)
        .isLessThan(50);
    assertThat(group.listLeaseHolders())
        .hasSize(Math.min(4, resolverCount))
        .allMatch(holder -> holder.engineRequestCount > 3 * ENGINE_RATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 46})
  void standbysReplaceAllLeaseHoldersInSeconds(int survivorCount) {
    group.startResolvers(50, ResolverOptions.DEFAULT);
    List<ResolverProcess> standbys = new ArrayList<>(group.resolvers);
    standbys.removeAll(group.listLeaseHolders());
    group.resolvers.stream()
        .filter(resolver -> !standbys.subList(0, survivorCount).contains(resolver))
        .forEach(resolver -> resolver.client.kill());
    assertLostCommitsArriveWithin(10);
  }

  @Test
  void memberTakesOverTheShareOfADeadMember() {
    group.startResolvers(2, ResolverOptions.DEFAULT);
    group.resolvers.get(0).client.kill();
    assertLostCommitsArriveWithin(8);
  }

  @Test
  void memberThatCannotReachTheEngineLeavesItsShare() {
    group.startResolvers(2, ResolverOptions.DEFAULT);
    group.resolvers.get(0).reachesEngine = false;
    assertLostCommitsArriveWithin(22);
    assertThat(group.listLeaseHolders()).containsExactly(group.resolvers.get(1));

    group.resolvers.get(0).reachesEngine = true;
    group.runForSeconds(12);
    assertThat(group.listLeaseHolders()).hasSize(2);
  }

  @Test
  void callsWithoutARequestDoNotKeepTheLeaseOfAnIsolatedMember() {
    List<String> plain = createNames("plain", 100);
    group.createIdleStreams(plain);
    group.startReaders(plain);
    group.startResolvers(2, ResolverOptions.DEFAULT);
    group.resolvers.get(0).skipsEndQueries = true;
    group.resolvers.get(0).reachesEngine = false;
    assertLostCommitsArriveWithin(22);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void standbyReplacesDeadMembersBesideAnIsolatedOne(int isolatedIndex) {
    group.startResolvers(5, ResolverOptions.DEFAULT);
    List<ResolverProcess> members = new ArrayList<>(group.listLeaseHolders());
    members.remove(isolatedIndex).reachesEngine = false;
    members.forEach(member -> member.client.kill());
    assertLostCommitsArriveWithin(22);
  }

  @Test
  void memberWithoutTheAdminGrantLeavesItsShareUntilTheGrantReturns() {
    group.startResolvers(2, ResolverOptions.DEFAULT);
    group.resolvers.get(0).hasAdminGrant = false;
    assertLostCommitsArriveWithin(12);
    assertThat(group.listLeaseHolders()).containsExactly(group.resolvers.get(1));

    group.resolvers.get(0).hasAdminGrant = true;
    group.runForSeconds(12);
    assertThat(group.listLeaseHolders()).hasSize(2);
  }

  @Test
  void soleMemberJoinsTheNewGroupOfItsSource() {
    group.startResolvers(1, ResolverOptions.DEFAULT);
    List<String> oldLeases = listLeases();
    group.resolvers.get(0).group = "recreated engine";
    group.runForSeconds(15);
    assertThat(listLeases()).hasSize(1).doesNotContainAnyElementsOf(oldLeases);
  }

  private List<String> listLeases() {
    return listStreams(ReservedNames.PREFIX).stream()
        .filter(name -> name.contains("/lease-"))
        .toList();
  }

  @Test
  void attemptsThatTheirWorkersCommitLateDoNotDelayLostCommits() {
    group.startResolvers(1, OPTIONS);
    List<String> late = createNames("late", 1000);
    group.prepareAttempts(late);
    group.runForSeconds(4);
    group.commitAttempts(late);
    assertLostCommitsArriveWithin(6);
  }

  @Test
  void attemptsThatStayUndecidedDoNotDelayLostCommits() {
    group.prepareAttempts(createNames("undecided", 400));
    group.startResolvers(1, OPTIONS);
    group.runForSeconds(20);
    assertLostCommitsArriveWithin(6);
  }

  @Test
  void idleAndUnwrittenStreamsEndAmongManyOthers() {
    addRunningWorkflows();
    group.createIdleStreams(streams.subList(0, 6));
    group.startReaders(streams);
    group.startResolvers(5, OPTIONS);
    group.endWorkflows(streams);
    assertReadersEndWithin(10);
  }

  @Test
  void massTerminationEndsAllReadersWithin30Seconds() {
    List<String> terminated = createNames("terminated", 10_000);
    group.createIdleStreams(terminated);
    group.startReaders(terminated);
    group.startResolvers(4, ResolverOptions.DEFAULT);

    group.endWorkflows(terminated);
    group.cluster.runUntil(
        () -> group.streamsWithReceivedEnd.size() == terminated.size(), Duration.ofSeconds(30));

    assertThat(terminated.size() - group.streamsWithReceivedEnd.size())
        .as("readers without an end marker")
        .isZero();
  }

  @Test
  void pollingOfRunningWorkflowsSendsAtMost200RequestsPerSecondByDefault() {
    group.requestsPerCall = 3;
    group.prepareAttempts(createNames("prepared", 1000));
    group.openAttempts(createNames("open", 1000));
    group.startResolvers(3, ResolverOptions.DEFAULT);
    long engineCount = sumCounts(resolver -> resolver.engineRequestCount);

    group.runForSeconds(10);

    assertThat((sumCounts(resolver -> resolver.engineRequestCount) - engineCount) / 10.0)
        .isBetween(180.0, 210.0);
  }

  @Test
  void unwrittenStreamIsCreatedOnlyOnceItHasAReader() {
    group.startResolvers(2, OPTIONS);
    group.endWorkflows(streams);
    group.runForSeconds(15);
    assertThat(listStreams("")).isEmpty();
    assertThat(listStreams(ReservedNames.PREFIX)).hasSize(3);

    group.startReaders(streams);
    assertReadersEndWithin(10);
  }

  @Test
  void workflowsThatEndDuringAPowerLossOfAllNodesAndResolversEndTheirReaders() {
    addRunningWorkflows();
    group.createIdleStreams(streams);
    group.endWorkflows(createNames("earlier", 1));
    group.startResolvers(1, OPTIONS);
    group.resolvers.get(0).client.kill();
    group.cluster.nodes.forEach(SimulatedNode::cutPower);
    group.endWorkflows(streams);
    group.runForSeconds(600);
    // They fill the newest page, so that only the checkpoint leads to the others.
    group.endWorkflows(createNames("later", 1000));
    group.cluster.nodes.forEach(SimulatedNode::start);
    group.startResolvers(1, OPTIONS);
    group.startReaders(streams);
    assertReadersEndWithin(15);
  }

  @Test
  void workflowsThatEndWhileTheClusterIsDownEndTheirReaders() {
    addRunningWorkflows();
    group.createIdleStreams(streams);
    group.startReaders(streams);
    group.startResolvers(2, OPTIONS);
    group.cluster.nodes.forEach(SimulatedNode::cutPower);
    group.endWorkflows(streams);
    group.runForSeconds(5);
    group.endWorkflows(createNames("later", 1));
    group.runForSeconds(60);
    group.cluster.nodes.forEach(SimulatedNode::start);
    assertReadersEndWithin(20);
  }

  @Test
  void workflowsThatTheEngineListsLateEndTheirReaders() {
    addRunningWorkflows();
    group.createIdleStreams(streams);
    group.startReaders(streams);
    group.startResolvers(1, OPTIONS);
    group.endWorkflows(streams);
    EndedWorkflowList completeList = group.endedWorkflowList;
    group.endedWorkflowList = new EndedWorkflowList();
    group.runForSeconds(1);
    group.endWorkflows(List.of("later"));
    completeList.addWorkflow("later", group.getTimeMs());
    group.runForSeconds(8);
    group.endedWorkflowList = completeList;
    assertReadersEndWithin(15);
  }

  @Test
  void tailedStreamsEndEvenIfTheEngineListsNothing() {
    group.createIdleStreams(createNames("running", 3000));
    group.createIdleStreams(streams);
    group.startReaders(streams);
    group.startResolvers(2, OPTIONS);
    group.runForSeconds(70);
    group.endedWorkflows.addAll(streams);
    assertReadersEndWithin(25);
  }

  @Test
  void openAttemptsWithReadersPrecedeOthers() {
    group.openAttempts(createNames("running", 1000));
    group.startResolvers(1, OPTIONS);
    group.openAttempts(streams);
    group.startReaders(streams);
    streams.forEach(name -> group.outcomesByStream.put(name, Outcome.FAILED));
    group.endedWorkflows.addAll(streams);
    assertReadersEndWithin(8);
  }

  /** Adds idle streams, and readers for them and for workflows that have not written yet. */
  private void addRunningWorkflows() {
    List<String> running = createNames("running", 3000);
    group.createIdleStreams(running.subList(0, 1500));
    group.startReaders(running);
  }

  private void assertLostCommitsArriveWithin(int seconds) {
    group.startReaders(streams);
    group.prepareAttempts(streams);
    streams.forEach(name -> group.outcomesByStream.put(name, Outcome.COMPLETED));
    group.cluster.runUntil(
        () -> group.streamsWithReceivedCommit.containsAll(streams), Duration.ofSeconds(seconds));
    assertThat(group.streamsWithReceivedCommit).containsAll(streams);
  }

  private void assertReadersEndWithin(int seconds) {
    group.cluster.runUntil(
        () -> group.streamsWithReceivedEnd.containsAll(streams), Duration.ofSeconds(seconds));
    assertThat(group.streamsWithReceivedEnd).hasSameElementsAs(streams);
  }

  private long sumCounts(ToLongFunction<ResolverProcess> counter) {
    return group.resolvers.stream().mapToLong(counter).sum();
  }

  private List<String> listStreams(String prefix) {
    ScriptedClient client = new ScriptedClient(group.cluster);
    List<String> names = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      var page =
          (Response.StreamPage)
              client.sendRequest(new Query.ListStreams(cursor, prefix, true, 0, 100));
      page.streams().forEach(stream -> names.add(stream.name()));
      cursor = page.next();
    }
    return names;
  }
}
