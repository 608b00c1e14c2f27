package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the operations that workflows do not use: create, plain append, trim and delete. One
 * command is outstanding at a time, so each response has exactly one correct value. A reader on
 * another host checks that reads are linearizable. A channel leaves a deposed leader too quickly to
 * see a stale read, so each node's replica is also read directly, as a leader or a follower.
 */
final class PlainStreamWorkload {
  private static final String CONTENT_TYPE = ContentKind.DEFAULT_CONTENT_TYPE;
  private static final long MAX_GAP_NANOS = 60_000_000;
  private static final int READ_WINDOW = 3;

  private final SimulatedClient writer;
  private final SimulatedClient reader;
  private final ClusterChannel writeChannel;
  private final ClusterChannel readChannel;
  private StreamModel stream = new StreamModel(0, "plain/0");
  private boolean stopping;
  private boolean stopped;

  /** What the writer knows about one incarnation. */
  private static final class StreamModel {
    final int number;
    final String name;
    long acknowledgedCount;
    long requestedTrimOffset;
    boolean deleteSent;

    /** The next incarnation, if the name is reused. */
    @Nullable StreamModel successor;

    StreamModel(int number, String name) {
      this.name = name;
      this.number = number;
    }

    byte[] createRecord(long offset) {
      return ("[" + number + "," + offset + "]").getBytes(UTF_8);
    }
  }

  PlainStreamWorkload(SimulatedClient writer, SimulatedClient reader, List<SimulatedNode> nodes) {
    this.writer = writer;
    this.reader = reader;
    writeChannel = writer.openChannel();
    readChannel = reader.openChannel();
    writer.loop.execute(this::createStream);
    reader.loop.execute(this::readThroughChannel);
    reader.loop.execute(() -> readEachNode(nodes));
  }

  /** Stops once the outstanding command has succeeded. */
  void requestStop() {
    stopping = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void createStream() {
    sendCommand(
        new Command.Create(
            stream.name, CONTENT_TYPE, Expiry.NEVER, RecordBatch.of(List.of()), false),
        response ->
            response instanceof Response.Written written && written.stream().nextOffset() == 0,
        this::sendNextCommand);
  }

  private void sendNextCommand() {
    int choice = writer.loop.getRandom().nextInt(60);
    long offset = stream.acknowledgedCount;
    if (choice == 0) {
      stream.deleteSent = true;
      sendCommand(
          new Command.Delete(stream.name, 0),
          response ->
              response instanceof Response.Done || isRefusal(response, ErrorCode.STREAM_NOT_FOUND),
          () -> {
            stream = createNextModel();
            createStream();
          });
    } else if (choice < 5) {
      long trimOffset = writer.loop.getRandom().nextLong(stream.requestedTrimOffset, offset + 1);
      stream.requestedTrimOffset = trimOffset;
      sendCommand(
          new Command.Trim(stream.name, 0, trimOffset),
          response ->
              response instanceof Response.Described described
                  && described.stream().firstOffset() == trimOffset
                  && described.stream().nextOffset() == offset,
          this::sendNextCommand);
    } else {
      RecordBatch records = RecordBatch.of(List.of(stream.createRecord(offset)));
      sendCommand(
          new Command.PlainAppend(
              stream.name,
              CONTENT_TYPE,
              records,
              false,
              null,
              new PlainProducer("writer", 0, offset)),
          response -> {
            stream.acknowledgedCount++;
            return response instanceof Response.Written written
                && written.stream().nextOffset() == offset + 1;
          },
          this::sendNextCommand);
    }
  }

  private StreamModel createNextModel() {
    int number = stream.number + 1;
    if (writer.loop.getRandom().nextBoolean()) {
      return new StreamModel(number, "plain/" + number);
    }
    stream.successor = new StreamModel(number, stream.name);
    return stream.successor;
  }

  private void sendCommand(Command command, Predicate<Response> isExpected, Runnable nextStep) {
    writeChannel.send(
        command,
        response -> {
          if (isTransient(response)) {
            scheduleStep(writer, () -> sendCommand(command, isExpected, nextStep));
            return;
          }
          checkState(isExpected.test(response), "violation: %s got %s", command, response);
          if (stopping) {
            stopped = true;
            writeChannel.close();
          } else {
            scheduleStep(writer, nextStep);
          }
        });
  }

  private void readThroughChannel() {
    if (stopping) {
      readChannel.close();
      return;
    }
    checkTail(readChannel::send, () -> scheduleStep(reader, this::readThroughChannel));
  }

  private void readEachNode(List<SimulatedNode> nodes) {
    if (!stopping) {
      nodes.forEach(node -> checkTail(node::submitQuery, () -> {}));
      scheduleStep(reader, () -> readEachNode(nodes));
    }
  }

  private void checkTail(BiConsumer<Query.Read, Consumer<Response>> sender, Runnable nextStep) {
    StreamModel target = stream;
    long minTailOffset = target.acknowledgedCount;
    Query.Read query =
        new Query.Read(target.name, 0, Math.max(0, minTailOffset - READ_WINDOW), 1 << 10);
    sender.accept(
        query,
        response -> {
          checkState(
              isValidRead(target, query.offset(), minTailOffset, response),
              "violation: %s, sent after offset %s was acknowledged, got %s",
              query,
              minTailOffset,
              response);
          nextStep.run();
        });
  }

  private static boolean isValidRead(
      StreamModel target, long fromOffset, long minTailOffset, Response response) {
    StreamModel successor = target.successor;
    if (successor != null
        && (isRefusal(response, ErrorCode.INVALID_REQUEST)
            || isValidRead(successor, fromOffset, 0, response))) {
      // The read overlapped the creation of the successor, whose tail may be below fromOffset.
      return true;
    }
    if (!(response instanceof Response.Records page)) {
      return isTransient(response)
          || response instanceof Response.NotLeader
          || (isRefusal(response, ErrorCode.STREAM_NOT_FOUND)
              && (minTailOffset == 0 || target.deleteSent))
          || (isRefusal(response, ErrorCode.OFFSET_TRIMMED)
              && fromOffset < target.requestedTrimOffset);
    }
    long offset = fromOffset;
    for (CommittedRecords range : page.ranges()) {
      for (byte[] record : range.records().toList()) {
        if (!Arrays.equals(record, target.createRecord(offset++))) {
          return false;
        }
      }
    }
    return page.stream().nextOffset() >= minTailOffset
        && (offset > fromOffset || minTailOffset == 0);
  }

  private static boolean isTransient(Response response) {
    return response instanceof Response.Refused refused
        && (refused.code().isRetryable() || refused.code() == ErrorCode.STORAGE_FULL);
  }

  private static boolean isRefusal(Response response, ErrorCode code) {
    return response instanceof Response.Refused refused && refused.code() == code;
  }

  private static void scheduleStep(SimulatedClient client, Runnable step) {
    client.loop.schedule(client.loop.getRandom().nextLong(MAX_GAP_NANOS), step);
  }
}
