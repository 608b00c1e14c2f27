package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readEpoch;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeEpoch;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readExpiry;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.readOptional;
import static io.epochstream.protocol.wire.ValueCodec.readScanCursor;
import static io.epochstream.protocol.wire.ValueCodec.writeExpiry;
import static io.epochstream.protocol.wire.ValueCodec.writeList;
import static io.epochstream.protocol.wire.ValueCodec.writeOptional;
import static io.epochstream.protocol.wire.ValueCodec.writeScanCursor;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SequenceRanges;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Encodes a {@link Request} as a tag and its components in declaration order. The encoding is
 * self-contained, so it also suits log entries. Tags are never reused.
 */
public final class RequestCodec {
  private static final int APPEND = 1;
  private static final int OPEN = 2;
  private static final int PREPARE = 3;
  private static final int COMMIT = 4;
  private static final int ABORT = 5;
  private static final int CLOSE = 6;
  private static final int DELETE = 7;
  private static final int TRIM = 8;
  private static final int RENEW_TTL = 9;
  private static final int CREATE = 10;
  private static final int PLAIN_APPEND = 11;
  private static final int ROLLBACK = 12;

  private static final int OPEN_WITH_OPTIONS = 20;
  private static final int ABORT_WITH_TYPE = 21;
  private static final int SUPERSEDE = 22;
  private static final int SEED = 23;
  private static final int REDIRECT = 24;
  private static final int REGISTER = 29;
  private static final int ORDERED_PREPARE = 30;
  private static final int RENEW_LEASE = 31;
  private static final int DESCRIBE = 64;
  private static final int READ = 65;
  private static final int READ_STAGED = 66;
  private static final int LIST_ATTEMPTS = 67;
  private static final int LIST_ATTEMPTS_BY_NAME = 70;
  private static final int DESCRIBE_AWAITED = 71;
  private static final int LIST_STREAMS = 68;
  private static final int LIST_TAILED = 69;
  private static final int LIST_COMMITS = 80;
  private static final int PREVIEW_RETENTION = 81;
  private static final int DESCRIBE_FEED = 85;
  private static final int READ_FEED = 86;
  private static final int NOTIFY_RESOLVER = 90;
  private static final int REPORT_RUNNING = 91;
  private static final int AWAIT_RESOLVER_REQUESTS = 92;

  private static final List<SeedPolicy> SEED_POLICIES = List.of(SeedPolicy.values());

  /** A kind is encoded as its index. */
  private static final List<Query.ListTailed.Kind> TAILED_KINDS =
      List.of(
          Query.ListTailed.Kind.OPEN_ATTEMPTS,
          Query.ListTailed.Kind.OPEN_STREAMS,
          Query.ListTailed.Kind.ABSENT_STREAMS);

  /** Decodes the attempt of a command. */
  interface AttemptReader {
    AttemptId readAttempt(ByteBuf input);
  }

  private RequestCodec() {}

  public static void writeRequest(ByteBuf output, Request request) {
    writeRequest(output, request, ValueCodec::writeAttemptId);
  }

  /** Writes {@code request}, with its attempt, if any, in the form of {@code attemptWriter}. */
  static void writeRequest(
      ByteBuf output, Request request, BiConsumer<ByteBuf, AttemptId> attemptWriter) {
    if (request instanceof Command command) {
      writeCommand(output, command, attemptWriter);
    } else {
      writeQuery(output, (Query) request);
    }
  }

  public static Request readRequest(ByteBuf input) {
    return readRequest(input, ValueCodec::readAttemptId, Integer.MAX_VALUE);
  }

  /** Keeps at most {@code maxTaskCount + 1} of the concurrent tasks of an open. */
  static Request readRequest(ByteBuf input, AttemptReader attemptReader, int maxTaskCount) {
    int tag = readVarInt(input);
    return tag < DESCRIBE
        ? readCommandFields(input, tag, attemptReader, maxTaskCount)
        : readQueryFields(input, tag);
  }

  public static Command readCommand(ByteBuf input) {
    return readCommandFields(
        input, readVarInt(input), ValueCodec::readAttemptId, Integer.MAX_VALUE);
  }

  public static void writeCommand(ByteBuf output, Command command) {
    writeCommand(output, command, ValueCodec::writeAttemptId);
  }

  private static void writeCommand(
      ByteBuf output, Command command, BiConsumer<ByteBuf, AttemptId> attemptWriter) {
    if (command instanceof Command.Append append) {
      output.writeByte(APPEND);
      attemptWriter.accept(output, append.attempt());
      writeVarLong(output, append.sequence());
      append.records().writeTo(output);
    } else if (command instanceof Command.Open open) {
      boolean hasOptions = open.seed() != SeedPolicy.NONE || open.chainStartedAtMs() != 0;
      output.writeByte(hasOptions ? OPEN_WITH_OPTIONS : OPEN);
      attemptWriter.accept(output, open.attempt());
      writeVarLong(output, open.startedAtMs());
      writeList(output, open.concurrentTasks(), Fields::writeVarLong);
      writeVarLong(output, open.timeoutMs());
      writeString(output, open.contentType());
      writeString(output, open.reference());
      if (hasOptions) {
        writeVarLong(output, SEED_POLICIES.indexOf(open.seed()));
        writeVarLong(output, open.chainStartedAtMs());
      }
    } else if (command instanceof Command.Prepare prepare) {
      output.writeByte(prepare.ordered() ? ORDERED_PREPARE : PREPARE);
      attemptWriter.accept(output, prepare.attempt());
      writeVarLong(output, prepare.recordCount());
      output.writeBoolean(prepare.close());
    } else if (command instanceof Command.Commit commit) {
      output.writeByte(COMMIT);
      attemptWriter.accept(output, commit.attempt());
    } else if (command instanceof Command.Abort abort) {
      boolean hasType = !abort.contentType().equals(ContentKind.DEFAULT_CONTENT_TYPE);
      output.writeByte(hasType ? ABORT_WITH_TYPE : ABORT);
      attemptWriter.accept(output, abort.attempt());
      writeVarLong(output, abort.startedAtMs());
      if (hasType) {
        writeString(output, abort.contentType());
      }
    } else if (command instanceof Command.Rollback rollback) {
      output.writeByte(ROLLBACK);
      attemptWriter.accept(output, rollback.attempt());
      writeVarLong(output, rollback.sequence());
      rollback.sequences().writeTo(output);
    } else if (command instanceof Command.Supersede supersede) {
      output.writeByte(SUPERSEDE);
      writeString(output, supersede.stream());
      writeString(output, supersede.next());
    } else if (command instanceof Command.Seed seed) {
      output.writeByte(SEED);
      writeString(output, seed.stream());
      writeString(output, seed.predecessor());
      writeList(output, seed.ranges(), ValueCodec::writeSeedRange);
      writeList(output, seed.producerPrefixes(), Fields::writeString);
      writeString(output, seed.contentType());
      writeString(output, seed.reference());
      writeVarLong(output, seed.startedAtMs());
    } else if (command instanceof Command.Redirect redirect) {
      output.writeByte(REDIRECT);
      writeString(output, redirect.stream());
      writeString(output, redirect.next());
      ValueCodec.writeRedirection(output, redirect.redirection());
    } else if (command instanceof Command.Register register) {
      output.writeByte(REGISTER);
      writeString(output, register.stream());
      writeString(output, register.reference());
    } else if (command instanceof Command.Close close) {
      output.writeByte(CLOSE);
      writeString(output, close.stream());
      writeVarLong(output, close.incarnation());
      writeString(output, close.reason());
    } else if (command instanceof Command.Delete delete) {
      output.writeByte(DELETE);
      writeString(output, delete.stream());
      writeVarLong(output, delete.incarnation());
    } else if (command instanceof Command.Trim trim) {
      output.writeByte(TRIM);
      writeString(output, trim.stream());
      writeVarLong(output, trim.incarnation());
      writeVarLong(output, trim.offset());
    } else if (command instanceof Command.RenewTtl renew) {
      boolean hasLease = renew.readerId() != Command.RenewTtl.NO_READER || renew.leaseMs() != 0;
      output.writeByte(hasLease ? RENEW_LEASE : RENEW_TTL);
      writeString(output, renew.stream());
      if (hasLease) {
        writeVarLong(output, renew.readerId());
        writeVarLong(output, renew.leaseMs());
      }
    } else if (command instanceof Command.Create create) {
      output.writeByte(CREATE);
      writeString(output, create.stream());
      writeVarLong(output, create.incarnation());
      writeString(output, create.contentType());
      writeExpiry(output, create.expiry());
      create.records().writeTo(output);
      output.writeBoolean(create.close());
    } else if (command instanceof Command.PlainAppend append) {
      output.writeByte(PLAIN_APPEND);
      writeString(output, append.stream());
      writeVarLong(output, append.incarnation());
      writeString(output, append.contentType());
      append.records().writeTo(output);
      output.writeBoolean(append.close());
      writeOptional(output, append.streamSequence(), Fields::writeString);
      writeOptional(output, append.producer(), ValueCodec::writePlainProducer);
    } else {
      throw new IllegalArgumentException("no encoding for " + command);
    }
  }

  private static List<Long> readTasks(ByteBuf input, int maxTaskCount) {
    int taskCount = Fields.readLength(input);
    List<Long> tasks = new ArrayList<>();
    for (int i = 0; i < taskCount; i++) {
      long task = readVarLong(input);
      if (i <= maxTaskCount) {
        tasks.add(task);
      }
    }
    return List.copyOf(tasks);
  }

  private static Command readCommandFields(
      ByteBuf input, int tag, AttemptReader attemptReader, int maxTaskCount) {
    return switch (tag) {
      case APPEND ->
          new Command.Append(
              attemptReader.readAttempt(input), readVarLong(input), RecordBatch.readFrom(input));
      case OPEN, OPEN_WITH_OPTIONS ->
          new Command.Open(
              attemptReader.readAttempt(input),
              readVarLong(input),
              readTasks(input, maxTaskCount),
              readVarLong(input),
              readString(input, ContentKind.DEFAULT_CONTENT_TYPE),
              readString(input),
              tag == OPEN ? SeedPolicy.NONE : readSeedPolicy(input),
              tag == OPEN ? 0 : readVarLong(input));
      case PREPARE, ORDERED_PREPARE ->
          new Command.Prepare(
              attemptReader.readAttempt(input),
              readVarLong(input),
              readBoolean(input),
              tag == ORDERED_PREPARE);
      case COMMIT -> new Command.Commit(attemptReader.readAttempt(input));
      case ABORT -> new Command.Abort(attemptReader.readAttempt(input), readVarLong(input));
      case ABORT_WITH_TYPE ->
          new Command.Abort(
              attemptReader.readAttempt(input), readVarLong(input), readString(input));
      case ROLLBACK ->
          new Command.Rollback(
              attemptReader.readAttempt(input), readVarLong(input), SequenceRanges.readFrom(input));
      case SUPERSEDE -> new Command.Supersede(readString(input), readString(input));
      case SEED ->
          new Command.Seed(
              readString(input),
              readString(input),
              readList(input, ValueCodec::readSeedRange),
              readList(input, Fields::readString),
              readString(input),
              readString(input),
              readVarLong(input));
      case REDIRECT ->
          new Command.Redirect(
              readString(input), readString(input), ValueCodec.readRedirection(input));
      case REGISTER -> new Command.Register(readString(input), readString(input));
      case CLOSE -> new Command.Close(readString(input), readVarLong(input), readString(input));
      case DELETE -> new Command.Delete(readString(input), readVarLong(input));
      case TRIM -> new Command.Trim(readString(input), readVarLong(input), readVarLong(input));
      case RENEW_TTL -> new Command.RenewTtl(readString(input));
      case RENEW_LEASE ->
          new Command.RenewTtl(readString(input), readVarLong(input), readVarLong(input));
      case CREATE ->
          new Command.Create(
              readString(input),
              readVarLong(input),
              readString(input),
              readExpiry(input),
              RecordBatch.readFrom(input),
              readBoolean(input));
      case PLAIN_APPEND ->
          new Command.PlainAppend(
              readString(input),
              readVarLong(input),
              readString(input),
              RecordBatch.readFrom(input),
              readBoolean(input),
              readOptional(input, Fields::readString),
              readOptional(input, ValueCodec::readPlainProducer));
      default -> throw new MalformedDataException("unknown command tag " + tag);
    };
  }

  private static void writeQuery(ByteBuf output, Query query) {
    if (query instanceof Query.Describe describe) {
      output.writeByte(DESCRIBE);
      writeString(output, describe.stream());
      writeVarLong(output, describe.incarnation());
    } else if (query instanceof Query.ListCommits list) {
      output.writeByte(LIST_COMMITS);
      writeString(output, list.stream());
      writeVarLong(output, list.incarnation());
      writeVarLong(output, list.offset());
    } else if (query instanceof Query.NotifyResolver notification) {
      ResolverCodec.writeNotification(output.writeByte(NOTIFY_RESOLVER), notification);
    } else if (query instanceof Query.ReportRunning report) {
      ResolverCodec.writeReport(output.writeByte(REPORT_RUNNING), report);
    } else if (query instanceof Query.AwaitResolverRequests wait) {
      ResolverCodec.writeWait(output.writeByte(AWAIT_RESOLVER_REQUESTS), wait);
    } else if (query instanceof Query.DescribeAwaited describe) {
      output.writeByte(DESCRIBE_AWAITED);
      writeString(output, describe.stream());
      writeVarLong(output, describe.maxDeletedIncarnation());
    } else if (query instanceof Query.Read read) {
      output.writeByte(READ);
      writeString(output, read.stream());
      writeVarLong(output, read.incarnation());
      writeVarLong(output, read.offset());
      writeVarLong(output, read.maxBytes());
      output.writeBoolean(read.live());
    } else if (query instanceof Query.ReadStaged read) {
      output.writeByte(READ_STAGED);
      writeString(output, read.stream());
      writeVarLong(output, read.incarnation());
      writeString(output, read.producer());
      writeEpoch(output, read.epoch());
      writeVarLong(output, read.sequence());
      writeVarLong(output, read.maxBytes());
    } else if (query instanceof Query.ListAttempts list) {
      boolean hasName = !list.name().isEmpty() || !list.isPrefix();
      output.writeByte(hasName ? LIST_ATTEMPTS_BY_NAME : LIST_ATTEMPTS);
      writeScanCursor(output, list.cursor());
      output.writeBoolean(list.includeOpen());
      output.writeBoolean(list.includePrepared());
      writeVarLong(output, list.minIdleMs());
      writeVarLong(output, list.limit());
      if (hasName) {
        writeString(output, list.name());
        output.writeBoolean(list.isPrefix());
      }
    } else if (query instanceof Query.ListStreams list) {
      output.writeByte(LIST_STREAMS);
      writeScanCursor(output, list.cursor());
      writeString(output, list.prefix());
      output.writeBoolean(list.includeClosed());
      writeVarLong(output, list.minIdleMs());
      writeVarLong(output, list.limit());
    } else if (query instanceof Query.DescribeFeed describe) {
      FeedCodec.writeDescribe(output.writeByte(DESCRIBE_FEED), describe);
    } else if (query instanceof Query.ReadFeed read) {
      FeedCodec.writeRead(output.writeByte(READ_FEED), read);
    } else if (query instanceof Query.PreviewRetention preview) {
      writeScanCursor(output.writeByte(PREVIEW_RETENTION), preview.cursor());
      writeList(output, preview.policies(), RetentionCodec::writePolicy);
    } else if (query instanceof Query.ListTailed list) {
      output.writeByte(LIST_TAILED);
      writeScanCursor(output, list.cursor());
      writeVarLong(output, TAILED_KINDS.indexOf(list.kind()));
      writeVarLong(output, list.minIdleMs());
      writeVarLong(output, list.limit());
    } else {
      throw new IllegalArgumentException("no encoding for " + query);
    }
  }

  private static Query readQueryFields(ByteBuf input, int tag) {
    return switch (tag) {
      case DESCRIBE -> new Query.Describe(readString(input), readVarLong(input));
      case LIST_COMMITS ->
          new Query.ListCommits(readString(input), readVarLong(input), readVarLong(input));
      case NOTIFY_RESOLVER -> ResolverCodec.readNotification(input);
      case REPORT_RUNNING -> ResolverCodec.readReport(input);
      case AWAIT_RESOLVER_REQUESTS -> ResolverCodec.readWait(input);
      case DESCRIBE_AWAITED -> new Query.DescribeAwaited(readString(input), readVarLong(input));
      case READ ->
          new Query.Read(
              readString(input),
              readVarLong(input),
              readVarLong(input),
              (int) readVarLong(input),
              readBoolean(input));
      case READ_STAGED ->
          new Query.ReadStaged(
              readString(input),
              readVarLong(input),
              readString(input),
              readEpoch(input),
              readVarLong(input),
              (int) readVarLong(input));
      case LIST_ATTEMPTS, LIST_ATTEMPTS_BY_NAME ->
          new Query.ListAttempts(
              readScanCursor(input),
              readBoolean(input),
              readBoolean(input),
              readVarLong(input),
              (int) readVarLong(input),
              tag == LIST_ATTEMPTS ? "" : readString(input),
              tag == LIST_ATTEMPTS || readBoolean(input));
      case LIST_STREAMS ->
          new Query.ListStreams(
              readScanCursor(input),
              readString(input),
              readBoolean(input),
              readVarLong(input),
              (int) readVarLong(input));
      case DESCRIBE_FEED -> FeedCodec.readDescribe(input);
      case READ_FEED -> FeedCodec.readRead(input);
      case PREVIEW_RETENTION ->
          new Query.PreviewRetention(
              readScanCursor(input), readList(input, RetentionCodec::readPolicy));
      case LIST_TAILED ->
          new Query.ListTailed(
              readScanCursor(input),
              readTailedKind(input),
              readVarLong(input),
              (int) readVarLong(input));
      default -> throw new MalformedDataException("unknown query tag " + tag);
    };
  }

  private static Query.ListTailed.Kind readTailedKind(ByteBuf input) {
    long index = readVarLong(input);
    if (index < 0 || index >= TAILED_KINDS.size()) {
      throw new MalformedDataException("unknown listing kind " + index);
    }
    return TAILED_KINDS.get((int) index);
  }

  private static SeedPolicy readSeedPolicy(ByteBuf input) {
    int index = readVarInt(input);
    if (index >= SEED_POLICIES.size()) {
      throw new MalformedDataException("unknown seed policy " + index);
    }
    return SEED_POLICIES.get(index);
  }
}
