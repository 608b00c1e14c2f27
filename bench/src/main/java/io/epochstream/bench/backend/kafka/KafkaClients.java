package io.epochstream.bench.backend.kafka;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.UncaughtExceptionHandlers;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.EventLoop;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * The producers and consumers that all threads of a generator process share, which gives Kafka the
 * largest batches. A client's exception ends the run, as no fault is injected. Thread-safe.
 */
final class KafkaClients {
  static final String TOPIC = "streams";

  private static final int MAX_CONSUMER_COUNT = 6;
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int TIMEOUT_MS = 300_000;

  /** A broker syncs once per batch. With one request in flight, batches grow with the load. */
  private static final Map<String, Object> SHARED_PRODUCER_SETTINGS =
      Map.of(
          "linger.ms",
          40,
          "batch.size",
          1 << 20,
          "buffer.memory",
          256 << 20,
          "max.in.flight.requests.per.connection",
          1);

  /** For one producer that serves all partitions of the transactional target. */
  private static final Map<String, Object> PRELOAD_PRODUCER_SETTINGS =
      Map.of("linger.ms", 200, "batch.size", 64 << 10, "max.in.flight.requests.per.connection", 1);

  private final Map<String, Object> commonSettings;
  private final int partitionCount;
  private final Map<ByteBuffer, KafkaStream> streamsByKey = new ConcurrentHashMap<>();
  private final List<PartitionWriter.SharedProducer> partitionProducers = new ArrayList<>();
  private final @Nullable TransactionalProducers transactionalProducers;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder()
              .setNameFormat("kafka-client-%d")
              .setDaemon(true)
              .setUncaughtExceptionHandler(UncaughtExceptionHandlers.systemExit())
              .build());

  /** Creates the topic, and blocks until the brokers serve it. */
  KafkaClients(List<URI> brokers, boolean transactional) {
    commonSettings =
        Map.of(
            "bootstrap.servers",
            brokers.stream().map(URI::getAuthority).toList(),
            "send.buffer.bytes",
            -1,
            "receive.buffer.bytes",
            -1,
            "metric.reporters",
            List.of(),
            "enable.metrics.push",
            false);
    partitionCount = KafkaBrokers.getPartitionCount(transactional, brokers.size());
    if (transactional) {
      transactionalProducers =
          new TransactionalProducers(executor, this::createTransactionalProducer);
      partitionProducers.addAll(
          Collections.nCopies(partitionCount, createSharedProducer(PRELOAD_PRODUCER_SETTINGS)));
    } else {
      transactionalProducers = null;
      for (int partition = 0; partition < partitionCount; partition++) {
        partitionProducers.add(createSharedProducer(SHARED_PRODUCER_SETTINGS));
      }
    }
    int consumerCount = Math.min(MAX_CONSUMER_COUNT, partitionCount);
    for (int index = 0; index < consumerCount; index++) {
      List<TopicPartition> partitions =
          IntStream.iterate(
                  index,
                  partition -> partition < partitionCount,
                  partition -> partition + consumerCount)
              .mapToObj(partition -> new TopicPartition(TOPIC, partition))
              .toList();
      KafkaConsumer<ByteBuffer, byte[]> consumer = createConsumer(partitions);
      executor.execute(() -> consumeMessages(consumer));
    }
  }

  /** Creates the state of a stream, to which the consumers deliver from now on. */
  KafkaStream registerStream(EventLoop loop, String name) {
    KafkaStream stream =
        new KafkaStream(loop, name, (int) (StreamHash.hashName(name) % partitionCount));
    streamsByKey.put(ByteBuffer.wrap(stream.key), stream);
    return stream;
  }

  /** Returns the function that starts the attempts of {@code loop}. */
  BiFunction<KafkaStream, Epoch, KafkaAttempt> createAttemptFactory(EventLoop loop) {
    TransactionalProducers pool = transactionalProducers;

    List<PartitionWriter> writers =
        partitionProducers.stream().map(producer -> new PartitionWriter(loop, producer)).toList();
    // A stream's first attempt is its preload, which would take minutes with a transaction each.
    return (stream, epoch) ->
        pool == null || stream.nextOffset == 0
            ? new PlainAttempt(loop, stream, epoch, writers.get(stream.partition))
            : new TransactionalAttempt(loop, stream, epoch, pool);
  }

  /** Returns a producer callback that continues on {@code loop}. */
  static Callback createCallback(EventLoop loop, @Nullable Runnable onAcknowledged) {
    return (metadata, error) -> {
      if (error != null) {
        loop.execute(
            () -> {
              throw new IllegalStateException("Kafka refused a message", error);
            });
      } else if (onAcknowledged != null) {
        loop.execute(onAcknowledged);
      }
    };
  }

  private PartitionWriter.SharedProducer createSharedProducer(Map<String, Object> settings) {
    return new PartitionWriter.SharedProducer(
        createProducer(settings), MoreExecutors.newSequentialExecutor(executor));
  }

  private Producer<byte[], byte[]> createTransactionalProducer() {
    return createProducer(
        Map.of(
            "transactional.id",
            UUID.randomUUID().toString(),
            "transaction.timeout.ms",
            TIMEOUT_MS));
  }

  private Producer<byte[], byte[]> createProducer(Map<String, Object> specificSettings) {
    Map<String, Object> settings = new HashMap<>(commonSettings);
    settings.putAll(
        Map.of(
            "acks",
            "all",
            "linger.ms",
            5,
            "max.request.size",
            MAX_MESSAGE_BYTES,
            "max.block.ms",
            TIMEOUT_MS));
    settings.putAll(specificSettings);

    Producer<byte[], byte[]> producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    // Loads the metadata, for which send would block an event loop.
    producer.partitionsFor(TOPIC);
    return producer;
  }

  /** Returns a consumer that is positioned after the messages of earlier runs. */
  private KafkaConsumer<ByteBuffer, byte[]> createConsumer(List<TopicPartition> partitions) {
    Map<String, Object> settings = new HashMap<>(commonSettings);
    settings.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "latest",
            "max.poll.records",
            10_000,
            "max.partition.fetch.bytes",
            MAX_MESSAGE_BYTES));
    KafkaConsumer<ByteBuffer, byte[]> consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteArrayDeserializer());
    consumer.assign(partitions);
    partitions.forEach(consumer::position);
    return consumer;
  }

  private void consumeMessages(KafkaConsumer<ByteBuffer, byte[]> consumer) {
    try (consumer) {
      while (true) {
        for (ConsumerRecord<ByteBuffer, byte[]> message : consumer.poll(Duration.ofSeconds(1))) {
          KafkaStream stream = streamsByKey.get(message.key());
          // The other streams belong to other generator processes.
          if (stream != null) {
            stream.consumeMessage(message.value());
          }
        }
      }
    }
  }
}
