package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.SeedPolicy;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one attempt. Create it with {@link #builder}, whose methods describe them.
 *
 * @param startedAtMs the attempt's start time according to the engine
 */
public record AttemptSpec(
    String stream,
    Epoch epoch,
    long startedAtMs,
    String producer,
    @Nullable String writer,
    List<Long> concurrentTasks,
    Duration timeout,
    String contentType,
    String reference,
    boolean singleProducer,
    SeedPolicy seed,
    long chainStartedAtMs,
    boolean ordered) {
  public AttemptSpec {
    requireNonNull(seed, "seed");
    requireNonNull(stream, "stream");
    requireNonNull(epoch, "epoch");
    requireNonNull(producer, "producer");
    requireNonNull(contentType, "contentType");
    requireNonNull(reference, "reference");
    checkArgument(!timeout.isNegative(), "timeout must not be negative: %s", timeout);
    concurrentTasks = List.copyOf(concurrentTasks);
  }

  public static Builder builder(String stream, Epoch epoch, long startedAtMs) {
    return new Builder(stream, epoch, startedAtMs);
  }

  Command.Open createOpenCommand(RandomGenerator random) {
    HexFormat hex = HexFormat.of();
    String writerId = writer != null ? writer : hex.toHexDigits(random.nextLong());
    return new Command.Open(
        new AttemptId(stream, producer, epoch, writerId),
        startedAtMs,
        concurrentTasks,
        TimeUnit.MILLISECONDS.convert(timeout),
        contentType,
        reference,
        seed,
        chainStartedAtMs);
  }

  /** Sets the optional parameters. */
  public static final class Builder {
    private final String stream;
    private final Epoch epoch;
    private final long startedAtMs;
    private String producer = AttemptId.DEFAULT_PRODUCER;
    private @Nullable String writer;
    private List<Long> concurrentTasks = List.of();
    private Duration timeout = Duration.ZERO;
    private String contentType = ContentKind.DEFAULT_CONTENT_TYPE;
    private String reference = "";
    private boolean singleProducer;
    private SeedPolicy seed = SeedPolicy.NONE;
    private long chainStartedAtMs;
    private boolean ordered;

    private Builder(String stream, Epoch epoch, long startedAtMs) {
      this.stream = stream;
      this.epoch = epoch;
      this.startedAtMs = startedAtMs;
    }

    /** Names the run chain that writes. The default is the stream's owner. */
    public Builder producer(String producer) {
      this.producer = producer;
      return this;
    }

    /** Sets the id of this execution, which no other may share. The default is random. */
    public Builder writer(String writer) {
      this.writer = writer;
      return this;
    }

    /** Lists the lower tasks of this run that were pending when this task was scheduled. */
    public Builder concurrentTasks(List<Long> concurrentTasks) {
      this.concurrentTasks = concurrentTasks;
      return this;
    }

    /** Limits how long the attempt may stay unprepared. Zero selects the server's default. */
    public Builder timeout(Duration timeout) {
      this.timeout = timeout;
      return this;
    }

    /** Sets the stream's content type. The default is {@code application/json}. */
    public Builder contentType(String contentType) {
      this.contentType = contentType;
      return this;
    }

    /** Stores opaque text, such as a run id, for the {@link OutcomeSource}. */
    public Builder reference(String reference) {
      this.reference = reference;
      return this;
    }

    /**
     * Declares that no other producer writes to the stream, so {@code prepare} need not wait for
     * the reply to {@code open}. That saves one round trip in an attempt shorter than a round trip.
     * It is off by default, because with child workflows a parent's reaction could then precede its
     * child's output. See journal/client-ordering.md.
     */
    public Builder singleProducer(boolean singleProducer) {
      this.singleProducer = singleProducer;
      return this;
    }

    /** Sets whether the open must wait until the resolver has seeded the generation. */
    public Builder seed(SeedPolicy seed) {
      this.seed = seed;
      return this;
    }

    /**
     * Sets the start time of the generation's first run, according to the engine. The writer then
     * follows a continuation after a restore, and so sends its records only after the open's reply.
     * The default is the start of an earlier task of the run that this client has opened.
     */
    public Builder chainStartedAtMs(long chainStartedAtMs) {
      this.chainStartedAtMs = chainStartedAtMs;
      return this;
    }

    /**
     * Leaves the outcomes of earlier attempts to the resolver. The writer then never calls the
     * client's {@link OutcomeSource}: the leader wakes a resolver, and refuses {@code prepare}
     * until the order of the commits is safe. It is off by default, because it needs a resolver in
     * Java.
     */
    public Builder ordered(boolean ordered) {
      this.ordered = ordered;
      return this;
    }

    public AttemptSpec build() {
      return new AttemptSpec(
          stream,
          epoch,
          startedAtMs,
          producer,
          writer,
          concurrentTasks,
          timeout,
          contentType,
          reference,
          singleProducer,
          seed,
          chainStartedAtMs,
          ordered);
    }
  }
}
