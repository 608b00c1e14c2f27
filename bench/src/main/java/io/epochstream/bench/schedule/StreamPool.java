package io.epochstream.bench.schedule;

import static java.util.Objects.requireNonNull;

import io.epochstream.testkit.engine.Workflow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/** One partition's streams of one producer group, or its idle streams, in rank order. */
public final class StreamPool {
  private final PartitionId partition;
  private final int globalSize;
  private final WorkflowFactory workflowFactory;
  private final List<RankedStream> streams = new ArrayList<>();

  /** Starts the workflow for the stream with a population-wide {@code number}. */
  @FunctionalInterface
  interface WorkflowFactory {
    Workflow startWorkflow(int number, int generation);
  }

  StreamPool(
      PartitionId partition, int firstNumber, int globalSize, WorkflowFactory workflowFactory) {
    this.partition = partition;
    this.globalSize = globalSize;
    this.workflowFactory = workflowFactory;
    for (int rank = 0; rank < partition.getItemCount(globalSize); rank++) {
      int number = firstNumber + partition.getGlobalRank(rank);
      RankedStream stream =
          new RankedStream(this, number, rank, workflowFactory.startWorkflow(number, 0));
      stream.workflow.setAttachment(stream);
      streams.add(stream);
    }
  }

  static RankedStream getStreamOf(Workflow workflow) {
    return (RankedStream) requireNonNull(workflow.getAttachment());
  }

  public PartitionId getPartition() {
    return partition;
  }

  /** Returns the number of streams in all partitions. */
  public int getGlobalSize() {
    return globalSize;
  }

  public int getSize() {
    return streams.size();
  }

  public RankedStream getStream(int rank) {
    return streams.get(rank);
  }

  /** Returns the weight that the local {@code rank} has among the streams of all partitions. */
  public double getZipfWeight(int rank, double exponent) {
    return WeightedSampler.getZipfWeight(partition.getGlobalRank(rank), exponent);
  }

  void replaceWorkflow(RankedStream stream) {
    stream.workflow = workflowFactory.startWorkflow(stream.number, ++stream.generation);
    stream.workflow.setAttachment(stream);
  }

  void shuffleRanks(RandomGenerator random) {
    Collections.shuffle(streams, new Random(random.nextLong()));
    for (int rank = 0; rank < streams.size(); rank++) {
      streams.get(rank).rank = rank;
    }
  }
}
