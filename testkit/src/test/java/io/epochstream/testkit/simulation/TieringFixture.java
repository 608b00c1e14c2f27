package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.runtime.Cancellable;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.backup.BackupVerifier;
import io.epochstream.server.backup.RestorePlanner;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryObjectStore;
import io.epochstream.storage.object.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A simulated cluster of three nodes and one shard with an object store, and a blocking client. */
final class TieringFixture implements AutoCloseable {
  static final Duration OFFLOAD_AFTER = Duration.ofSeconds(2);

  /** Covers the age, a sweep, and the write batches before and after. */
  static final Duration OFFLOAD_TIME = Duration.ofSeconds(6);

  static final String CONTENT_TYPE = "application/octet-stream";

  /** A record repeats this many random bytes, so that files compress it. */
  private static final int RANDOM_BYTES = 75;

  final SimulatedCluster cluster;
  String url;
  private final SimulatedClient client;
  private ClusterChannel channel;

  /** The records of each stream, including the trimmed ones. */
  private final ListMultimap<String, String> records = ArrayListMultimap.create();

  private final Random random = new Random(1);

  TieringFixture(BackupSettings settings, @Nullable Duration offloadAfter) {
    this(settings, offloadAfter, Feature.SUPPORTED_LEVELS);
  }

  TieringFixture(
      BackupSettings settings, @Nullable Duration offloadAfter, VersionRange featureLevels) {
    this(settings, offloadAfter, featureLevels, /* retainedLogBytes= */ 128 << 10);
  }

  TieringFixture(
      BackupSettings settings,
      @Nullable Duration offloadAfter,
      VersionRange featureLevels,
      long retainedLogBytes) {
    NodeSettings node =
        new NodeSettings(
                // An archived stream has also outlived the feed's retention.
                ReplicaSettings.DEFAULT
                    .withWriteThresholds(1 << 20, 100)
                    .withFeedRetentionMs(OFFLOAD_AFTER.toMillis()),
                ReplicationSettings.DEFAULTS.withLogLimits(
                    retainedLogBytes / 4, retainedLogBytes, 16 << 10),
                SimulationSettings.FIXED_PLACEMENT,
                8 << 10)
            .withFeatureLevels(featureLevels);
    cluster =
        ClusterFixture.startCluster(
            1, new SimulationSettings(3, 1, 3, 1, 250_000, 2_000_000, node));
    url = cluster.objectStores.enableBackup(settings);
    if (offloadAfter != null) {
      cluster.objectStores.enableTiering(offloadAfter);
    }
    client = cluster.addClient("client");
    channel = client.openChannel(ChannelOptions.DEFAULT);
  }

  @Override
  public void close() {
    cluster.close();
  }

  Response sendRequest(Request request) {
    return cluster.awaitResult(
        "a response", client.loop, callback -> channel.send(request, callback));
  }

  @CanIgnoreReturnValue
  <T extends Response> T sendRequest(Request request, Class<T> type) {
    Response response = sendRequest(request);
    assertThat(response).isInstanceOf(type);
    return type.cast(response);
  }

  void startRequest(Request request, Consumer<Response> callback) {
    client.loop.execute(() -> channel.send(request, callback));
  }

  /** Returns the first change of a subscription, or its refusal. */
  Object subscribe(String stream) {
    List<Cancellable> subscription = new ArrayList<>();
    Object result =
        cluster.awaitResult(
            "a snapshot",
            client.loop,
            callback ->
                subscription.add(
                    channel.subscribe(
                        stream,
                        /* provisional= */ false,
                        new ClusterChannel.Subscriber() {
                          @Override
                          public void onChange(StreamChange change) {
                            callback.accept(change);
                          }

                          @Override
                          public void onFailure(Response.Refused refusal) {
                            callback.accept(refusal);
                          }
                        })));
    client.loop.execute(subscription.get(0)::cancel);
    return result;
  }

  /** Creates {@code stream} with {@code recordCount} distinct records of 200 bytes. */
  void createStream(String stream, int recordCount, boolean close) {
    createStream(stream, recordCount, close, Expiry.NEVER);
  }

  void createStream(String stream, int recordCount, boolean close, Expiry expiry) {
    records.removeAll(stream);
    sendRequest(
        new Command.Create(stream, CONTENT_TYPE, expiry, drawRecords(stream, recordCount), close),
        Response.Written.class);
  }

  void appendRecords(String stream, int recordCount) {
    sendRequest(
        new Command.PlainAppend(
            stream, CONTENT_TYPE, drawRecords(stream, recordCount), false, null, null),
        Response.Written.class);
  }

  RecordBatch drawRecords(String stream, int recordCount) {
    String[] texts = new String[recordCount];
    for (int index = 0; index < recordCount; index++) {
      byte[] bytes = new byte[RANDOM_BYTES];
      random.nextBytes(bytes);
      texts[index] = Base64.getEncoder().encodeToString(bytes).repeat(150 / RANDOM_BYTES);
      records.put(stream, texts[index]);
    }
    return RecordBatch.ofStrings(texts);
  }

  List<String> getWrittenRecords(String stream) {
    return records.get(stream);
  }

  StreamInfo describeStream(String stream) {
    return sendRequest(new Query.Describe(stream), Response.Described.class).stream();
  }

  /** Requires that {@code stream} has exactly the written records from {@code firstOffset} on. */
  void assertRecords(String stream, int firstOffset) {
    assertThat(describeStream(stream).firstOffset()).as(stream).isEqualTo(firstOffset);
    List<String> expected = records.get(stream);
    List<String> texts = new ArrayList<>(expected.subList(0, firstOffset));
    for (long endOffset = Long.MAX_VALUE; texts.size() < endOffset; ) {
      Response.Records page =
          sendRequest(new Query.Read(stream, 0, texts.size(), 16 << 10), Response.Records.class);
      page.ranges().forEach(range -> texts.addAll(NameModel.toTexts(range.records())));
      endOffset = page.stream().nextOffset();
    }
    assertThat(texts).as(stream).isEqualTo(expected);
  }

  List<String> listStreams(String prefix, int limit) {
    List<String> names = new ArrayList<>();
    for (ScanCursor cursor = new ScanCursor(0, ""); cursor != null; ) {
      Response.StreamPage page =
          sendRequest(
              new Query.ListStreams(cursor, prefix, true, 0, limit), Response.StreamPage.class);
      page.streams().forEach(stream -> names.add(stream.name()));
      cursor = page.next();
    }
    return names;
  }

  long sumCounter(ShardCounters.Counter counter) {
    return cluster.nodes.stream().mapToLong(node -> node.getCount(counter)).sum();
  }

  /** Returns the size of the first node's rows, in its index and in its segment files. */
  long measureStoreBytes() {
    NodeStorage storage = cluster.nodes.get(0).getStorage();
    long bytes = 0;
    for (Table table : Table.values()) {
      bytes += storage.store().estimateBytes(table, new byte[] {0}, new byte[] {-1});
    }
    return bytes
        + storage.disk().listFiles().stream()
            .filter(name -> name.endsWith(".chunks"))
            .mapToLong(name -> storage.disk().readFile(name).length)
            .sum();
  }

  MemoryObjectStore getStore() {
    return cluster.objectStores.getStore(url);
  }

  List<String> listRecordKeys() {
    return getStore().listAllKeys().stream().filter(key -> key.contains("/records/")).toList();
  }

  static List<String> listProblems(ObjectStore store) {
    return new BackupVerifier(BackupStore.openExisting(store), Runnable::run)
        .verifyBackup()
        .problems();
  }

  /** Destroys the cluster, and restores its state at {@code untilMs} with a new prefix. */
  void restoreCluster(long untilMs, BackupSettings settings) {
    List<BackupSource> sources =
        RestorePlanner.planRestore(
                getStore(),
                url,
                cluster.objectStores::getStore,
                untilMs,
                /* readsObjects= */ false,
                Runnable::run)
            .sources();
    url = cluster.objectStores.enableBackup(settings);
    cluster.restoreOnNewNodes(3, sources);
    reconnectWhenReady();
  }

  /** Waits until all nodes are ready, and replaces the channel, which knows one cluster id. */
  void reconnectWhenReady() {
    cluster.pollCondition(
        "the nodes", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    client.loop.execute(channel::close);
    channel = client.openChannel(ChannelOptions.DEFAULT);
  }

  /** Restarts all nodes, which empties their caches. */
  void restartNodes() {
    cluster.nodes.forEach(SimulatedNode::kill);
    cluster.nodes.forEach(SimulatedNode::start);
    reconnectWhenReady();
  }
}
