package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Appends numbered records to plain streams, and remembers each acknowledged offset. A writer whose
 * stream is closed or gone continues in a new one, so no name is created twice.
 */
final class LedgerWorkload {
  private static final int WRITER_COUNT = 8;
  private static final long MAX_GAP_NANOS = 80_000_000;
  private static final String CONTENT_TYPE = "application/octet-stream";

  private final SimulatedCluster cluster;
  private final String host;
  private final SimulatedClient client;
  private final ClusterChannel channel;

  /** The acknowledged records of each stream whose creation was acknowledged, by offset. */
  private final NavigableMap<String, NavigableMap<Long, String>> ledgers = new TreeMap<>();

  /** The incarnation in which each of those streams acknowledged its records. */
  private final Map<String, Long> incarnations = new HashMap<>();

  private int streamCount;
  private int recordCount;
  private int runningCount;
  private boolean stopping;

  /** The end of a stream. It is {@code marked} if it has ended with {@code data-lost}. */
  record Contents(List<String> records, boolean marked) {}

  LedgerWorkload(SimulatedCluster cluster) {
    this(cluster, "ledger");
  }

  /** {@code host} is also the prefix of the streams' names. */
  LedgerWorkload(SimulatedCluster cluster, String host) {
    this.host = host;
    this.cluster = cluster;
    client = cluster.addClient(host);
    channel = client.openChannel(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(2)));
    for (runningCount = 0; runningCount < WRITER_COUNT; runningCount++) {
      client.loop.execute(this::createStream);
    }
  }

  /** Returns the number of records through the last acknowledged one, by stream. */
  NavigableMap<String, Long> getAcknowledgedCounts() {
    return new TreeMap<>(
        Maps.transformValues(ledgers, ledger -> ledger.isEmpty() ? 0 : ledger.lastKey() + 1));
  }

  void stop() {
    stopping = true;
    cluster.awaitCondition("the ledger's writers", () -> runningCount == 0);
  }

  /**
   * Returns null if the stream is absent. Throws if it has another record at an acknowledged
   * offset.
   */
  @Nullable Contents readStream(String name) {
    List<String> records = new ArrayList<>();
    ClusterChannel reader = client.openChannel(ChannelOptions.DEFAULT);
    while (true) {
      Response response =
          cluster.awaitResult(
              "a read",
              client.loop,
              callback -> reader.send(new Query.Read(name, 0, records.size(), 1 << 20), callback));
      if (response instanceof Response.Refused refused
          && refused.code() == ErrorCode.STREAM_NOT_FOUND) {
        reader.close();
        return null;
      }
      checkState(response instanceof Response.Records, "a read of %s got %s", name, response);
      Response.Records page = (Response.Records) response;
      page.ranges()
          .forEach(
              range ->
                  range
                      .records()
                      .toList()
                      .forEach(record -> records.add(new String(record, UTF_8))));
      if (records.size() == page.stream().nextOffset()) {
        boolean isReplaced = isIncarnationReplaced(reader, name);
        reader.close();
        Contents contents =
            new Contents(records, StreamInfo.REASON_DATA_LOST.equals(page.stream().endReason()));
        checkOffsets(name, contents, isReplaced);
        return contents;
      }
    }
  }

  /** Returns whether a read with an offset token of the writer is refused. */
  private boolean isIncarnationReplaced(ClusterChannel reader, String name) {
    Query read = new Query.Read(name, requireNonNull(incarnations.get(name)), 0, 1);
    Response response =
        cluster.awaitResult("a read", client.loop, callback -> reader.send(read, callback));
    return response instanceof Response.Refused refused
        && refused.code() == ErrorCode.STREAM_REPLACED;
  }

  /** Only a new incarnation may have other records: the uncommitted ones of a deposed leader. */
  private void checkOffsets(String name, Contents contents, boolean isReplaced) {
    checkState(
        !isReplaced || contents.marked(), "violation: %s was replaced without data-lost", name);
    NavigableMap<Long, String> ledger = requireNonNull(ledgers.get(name));
    ledger
        .headMap((long) contents.records().size())
        .forEach(
            (offset, value) -> {
              String stored = contents.records().get(offset.intValue());
              checkState(
                  stored.equals(value) || (isReplaced && !ledger.containsValue(stored)),
                  "violation: %s has another record at offset %s",
                  name,
                  offset);
            });
  }

  private void createStream() {
    String name = host + "-" + streamCount++;
    channel.send(
        new Command.Create(
            name, CONTENT_TYPE, new Expiry(Expiry.UNSET, Expiry.UNSET), RecordBatch.EMPTY, false),
        response -> {
          if (response instanceof Response.Written written) {
            incarnations.put(name, written.stream().incarnation());
            ledgers.put(name, new TreeMap<>());
            scheduleStep(() -> appendRecord(name));
          } else {
            scheduleStep(this::createStream);
          }
        });
  }

  private void appendRecord(String name) {
    String value = Strings.padEnd("record " + recordCount++, 200, '.');
    channel.send(
        new Command.PlainAppend(
            name, CONTENT_TYPE, RecordBatch.ofStrings(value), false, null, null),
        response -> {
          if (response instanceof Response.Written written) {
            String previous =
                requireNonNull(ledgers.get(name)).put(written.stream().nextOffset() - 1, value);
            checkState(previous == null, "violation: two appends to %s got one offset", name);
          }
          boolean hasEnded =
              response instanceof Response.Refused refused
                  && (refused.code() == ErrorCode.STREAM_CLOSED
                      || refused.code() == ErrorCode.STREAM_NOT_FOUND);
          scheduleStep(hasEnded ? this::createStream : () -> appendRecord(name));
        });
  }

  private void scheduleStep(Runnable step) {
    if (stopping) {
      runningCount--;
    } else {
      client.loop.schedule(client.loop.getRandom().nextLong(MAX_GAP_NANOS), step);
    }
  }
}
