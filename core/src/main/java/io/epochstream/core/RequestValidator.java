package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamNames;
import java.util.IntSummaryStatistics;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks everything about a request that needs no stream state: names, text, sizes and ranges. It
 * is stateless and thread-safe, so it runs on the I/O loops. {@link StreamStateMachine} relies on
 * these checks.
 */
public final class RequestValidator {
  /** Content types are sent back in an HTTP header, so they are limited to printable ASCII. */
  private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');

  /** Bounds the row of a generation, which keeps its seed's prefixes. */
  private static final int MAX_SEED_ELEMENTS = 65_536;

  /** The commands that can store a name or a text. */
  private static final Set<Class<?>> ADDING_COMMANDS =
      Set.of(
          Command.Open.class,
          Command.Abort.class,
          Command.Create.class,
          Command.PlainAppend.class,
          Command.Close.class,
          Command.Supersede.class,
          Command.Seed.class,
          Command.Redirect.class);

  /** Carries the first violation out of the nested checks. It never leaves this class. */
  private static final class ViolationException extends Exception {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    ViolationException(ErrorCode code, String detail) {
      super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.code = code;
    }

    ViolationException(String detail) {
      this(ErrorCode.INVALID_REQUEST, detail);
    }

    Refused toRefusal() {
      return new Refused(code, requireNonNull(getMessage()));
    }
  }

  private final Limits limits;

  public RequestValidator(Limits limits) {
    this.limits = limits;
  }

  /** Returns the refusal of {@code request}, or null if it is valid. */
  public @Nullable Refused validate(Request request) {
    try {
      if (request instanceof Command command) {
        checkCommand(command);
      } else {
        checkQuery((Query) request);
      }
      return null;
    } catch (ViolationException violation) {
      return violation.toRefusal();
    }
  }

  /** Returns the refusal of a stream name, or null if it is valid. */
  public @Nullable Refused validateStreamName(String name) {
    try {
      checkReadableName(name);
      return null;
    } catch (ViolationException violation) {
      return violation.toRefusal();
    }
  }

  /** Returns the refusal of all commands of {@code attempt}, or null if its names are valid. */
  public @Nullable Refused validateAttemptId(AttemptId attempt) {
    try {
      checkAttemptId(attempt);
      return null;
    } catch (ViolationException violation) {
      return violation.toRefusal();
    }
  }

  /** Like {@link #validate}, for a command whose attempt has passed {@link #validateAttemptId}. */
  public @Nullable Refused validateWithoutAttemptId(Command.AttemptCommand command) {
    try {
      checkAttemptCommand(command);
      return null;
    } catch (ViolationException violation) {
      return violation.toRefusal();
    }
  }

  /**
   * Checks only the names and texts that {@code command} can add to {@code stream}. So a stream or
   * an attempt from before a lowered name limit can still be decided, closed and deleted.
   */
  public @Nullable Refused validateNewNames(Command command, StreamState stream) {
    try {
      if (command instanceof Command.Abort abort
          && stream.hasProducer(abort.attempt().producer())) {
        checkAttemptCommand(abort);
      } else if (command instanceof Command.Close close && stream.exists()) {
        checkText("reason", close.reason());
      } else if (ADDING_COMMANDS.contains(command.getClass())) {
        checkCommand(command);
      }
      return null;
    } catch (ViolationException violation) {
      return violation.toRefusal();
    }
  }

  private void checkCommand(Command command) throws ViolationException {
    if (command instanceof Command.AttemptCommand attemptCommand) {
      checkAttemptId(attemptCommand.attempt());
      checkAttemptCommand(attemptCommand);
      return;
    }
    if (command instanceof Command.Trim) {
      checkReadableName(command.stream());
    } else {
      checkStreamName("stream", command.stream());
    }
    if (command instanceof Command.IncarnationCommand fenced) {
      checkAtLeast("incarnation", fenced.incarnation(), 0);
    }
    if (command instanceof Command.PlainAppend append) {
      checkPlainAppend(append);
    } else if (command instanceof Command.Create create) {
      checkContentType(create.contentType());
      checkExpiry(create.expiry());
      checkRecords(create.records());
      if (StreamNames.isSideGeneration(create.stream()) && create.records().getRecordCount() > 0) {
        throw new ViolationException(
            "stream is '%s', but a generation that ends in ~side is not part of the conversation"
                .formatted(create.stream()));
      }
    } else if (command instanceof Command.Close close) {
      checkText("reason", close.reason());
    } else if (command instanceof Command.Trim trim) {
      checkAtLeast("offset", trim.offset(), 0);
    } else if (command instanceof Command.Supersede supersede) {
      checkGenerationName("next", supersede.next());
      checkRelatedName("next", supersede.next(), supersede.stream());
      if (StreamNames.isContinuation(supersede.next())) {
        throw new ViolationException(
            "next is '%s', but only the cluster names a continuation".formatted(supersede.next()));
      }
    } else if (command instanceof Command.Seed seed) {
      checkSeed(seed);
    } else if (command instanceof Command.Redirect redirect) {
      checkRedirect(redirect);
    } else if (command instanceof Command.Register register) {
      checkGenerationName("stream", register.stream());
      checkText("reference", register.reference(), limits.getMaxReferenceBytes());
    } else if (command instanceof Command.RenewTtl renewal) {
      checkSafeInteger("readerId", renewal.readerId());
      if (renewal.leaseMs() < 0 || renewal.leaseMs() > Command.RenewTtl.MAX_LEASE_MS) {
        throw new ViolationException(
            "leaseMs is " + renewal.leaseMs() + ", expected 0 to " + Command.RenewTtl.MAX_LEASE_MS);
      }
    }
  }

  private void checkAttemptId(AttemptId attempt) throws ViolationException {
    checkStreamName("stream", attempt.stream());
    checkName("producer", attempt.producer());
    checkName("writer", attempt.writer());
  }

  private void checkAttemptCommand(Command.AttemptCommand command) throws ViolationException {
    if (command instanceof Command.Append append) {
      checkAtLeast("sequence", append.sequence(), 0);
      checkRecords(append.records());
    } else if (command instanceof Command.Open open) {
      checkOpen(open);
    } else if (command instanceof Command.Prepare prepare) {
      checkAtLeast("recordCount", prepare.recordCount(), 0);
    } else if (command instanceof Command.Abort abort) {
      checkAtLeast("startedAtMs", abort.startedAtMs(), 0);
      checkContentType(abort.contentType());
    } else if (command instanceof Command.Rollback rollback) {
      checkRollback(rollback);
    }
  }

  private void checkRollback(Command.Rollback rollback) throws ViolationException {
    SequenceRanges ranges = rollback.sequences();
    checkLimit("sequences", ranges.getRangeCount(), SequenceRanges.MAX_RANGE_COUNT, "ranges");
    if (ranges.isEmpty()) {
      throw new ViolationException("sequences is empty, expected the ranges to withdraw");
    }
    if (rollback.sequence() < ranges.getEndSequence()
        || rollback.sequence() >= Epoch.MAX_COMPONENT) {
      throw new ViolationException(
          "sequence is %d, expected the attempt's next sequence, which is at least the end %d of sequences"
              .formatted(rollback.sequence(), ranges.getEndSequence()));
    }
  }

  private void checkOpen(Command.Open open) throws ViolationException {
    checkAtLeast("startedAtMs", open.startedAtMs(), 1);
    checkAtLeast("timeoutMs", open.timeoutMs(), 0);
    checkAtLeast("chainStartedAtMs", open.chainStartedAtMs(), 0);
    if (open.seed() != SeedPolicy.NONE) {
      checkGenerationName("the stream of an open with a seed policy", open.stream());
    }
    checkContentType(open.contentType());
    checkText("reference", open.reference(), limits.getMaxReferenceBytes());
    checkLimit(
        "concurrentTasks", open.concurrentTasks().size(), limits.maxConcurrentTasks(), "elements");
    long ownTask = open.attempt().epoch().task();
    for (long task : open.concurrentTasks()) {
      if (task < 0 || task >= ownTask) {
        throw new ViolationException(
            "concurrentTasks contains "
                + task
                + ", expected a non-negative task below the epoch's task "
                + ownTask);
      }
    }
  }

  private void checkSeed(Command.Seed seed) throws ViolationException {
    checkGenerationName("stream", seed.stream());
    if (!seed.predecessor().isEmpty()) {
      checkRelatedName("predecessor", seed.predecessor(), seed.stream());
    }
    checkLimit("ranges", seed.ranges().size(), MAX_SEED_ELEMENTS, "elements");
    for (SeedRange range : seed.ranges()) {
      checkRelatedName("the stream of a range", range.stream(), seed.stream());
      checkAtLeast("the incarnation of a range", range.incarnation(), 1);
      checkAtLeast("fromOffset", range.fromOffset(), 0);
      checkAtLeast("toOffset", range.toOffset(), range.fromOffset());
    }
    checkLimit("producerPrefixes", seed.producerPrefixes().size(), MAX_SEED_ELEMENTS, "elements");
    for (String prefix : seed.producerPrefixes()) {
      checkName("an element of producerPrefixes", prefix);
    }
    checkContentType(seed.contentType());
    checkText("reference", seed.reference(), limits.getMaxReferenceBytes());
    checkAtLeast("startedAtMs", seed.startedAtMs(), 0);
  }

  private void checkRedirect(Command.Redirect redirect) throws ViolationException {
    checkGenerationName("stream", redirect.stream());
    checkStreamName("next", redirect.next());
    if (redirect.next().equals(redirect.stream())) {
      throw new ViolationException("next must differ from stream");
    }
    checkName("ownerProducer", redirect.redirection().ownerProducer());
    if (!redirect.redirection().producerPrefix().isEmpty()) {
      checkName("producerPrefix", redirect.redirection().producerPrefix());
    }
    checkSafeInteger("runOffset", redirect.redirection().runOffset());
  }

  /** Checks that {@code name} is another stream with the plain name of {@code stream}. */
  private void checkRelatedName(String field, String name, String stream)
      throws ViolationException {
    checkStreamName(field, name);
    if (name.equals(stream)
        || !StreamNames.getPlainName(name).equals(StreamNames.getPlainName(stream))) {
      throw new ViolationException(
          "%s is '%s', expected another stream with the plain name of '%s'"
              .formatted(field, name, stream));
    }
  }

  private void checkGenerationName(String field, String name) throws ViolationException {
    checkStreamName(field, name);
    if (StreamNames.isPlain(name)) {
      throw new ViolationException(
          "%s is '%s', expected a name, U+001F and a generation".formatted(field, name));
    }
  }

  /** Also accepts the name of a conversation. */
  private void checkReadableName(String name) throws ViolationException {
    if (StreamNames.isConversation(name)) {
      checkName("stream", name.substring(0, name.length() - 1));
    } else {
      checkStreamName("stream", name);
    }
  }

  private void checkStreamName(String field, String fullName) throws ViolationException {
    String name = StreamNames.removeSuffixes(fullName);
    int index = name.indexOf(StreamNames.SEPARATOR);
    if (index < 0) {
      checkName(field, name);
      return;
    }
    checkName(field, name.substring(0, index));
    checkName("the generation of " + field, name.substring(index + 1));
    checkText(field, name);
  }

  private void checkPlainAppend(Command.PlainAppend append) throws ViolationException {
    if (append.records().getRecordCount() > 0) {
      checkContentType(append.contentType());
      checkRecords(append.records());
    } else if (append.close()) {
      checkText("contentType", append.contentType());
    } else {
      throw new ViolationException(
          "an append that does not close the stream needs at least one record");
    }
    String streamSequence = append.streamSequence();
    if (streamSequence != null) {
      checkText("Stream-Seq", streamSequence);
    }
    PlainProducer producer = append.producer();
    if (producer != null) {
      checkName("Producer-Id", producer.id());
      checkSafeInteger("Producer-Epoch", producer.epoch());
      checkSafeInteger("Producer-Seq", producer.sequence());
    }
  }

  private static void checkExpiry(Expiry expiry) throws ViolationException {
    checkAtLeast("ttlMs", expiry.ttlMs(), Expiry.UNSET);
    checkAtLeast("expiresAtMs", expiry.expiresAtMs(), Expiry.UNSET);
    if (expiry.ttlMs() != Expiry.UNSET && expiry.expiresAtMs() != Expiry.UNSET) {
      throw new ViolationException(
          "ttlMs "
              + expiry.ttlMs()
              + " and expiresAtMs "
              + expiry.expiresAtMs()
              + " cannot both be set");
    }
  }

  private void checkQuery(Query query) throws ViolationException {
    if (query instanceof Query.StreamQuery streamQuery) {
      checkReadableName(streamQuery.stream());
    } else if (query.getRoutingHash() < 0 || query.getRoutingHash() >= StreamHash.END) {
      throw new ViolationException(
          "cursor hash is " + query.getRoutingHash() + ", expected 0 to " + (StreamHash.END - 1));
    }
    if (query instanceof Query.Read read) {
      checkAtLeast("incarnation", read.incarnation(), 0);
      checkAtLeast("offset", read.offset(), 0);
      checkAtLeast("maxBytes", read.maxBytes(), 0);
    } else if (query instanceof Query.Describe describe) {
      checkAtLeast("incarnation", describe.incarnation(), 0);
    } else if (query instanceof Query.ListCommits list) {

      checkAtLeast("incarnation", list.incarnation(), 0);
      checkAtLeast("offset", list.offset(), 0);
    } else if (query instanceof Query.ReadStaged read) {
      checkName("producer", read.producer());
      checkAtLeast("incarnation", read.incarnation(), 0);
      checkAtLeast("sequence", read.sequence(), 0);
      checkAtLeast("maxBytes", read.maxBytes(), 0);
    } else if (query instanceof Query.NotifyResolver notification) {
      checkNotification(notification);
    } else if (query instanceof Query.ListAttempts list) {
      checkText(list.isPrefix() ? "prefix" : "stream", StreamNames.removeSuffixes(list.name()));
      checkAtLeast("minIdleMs", list.minIdleMs(), 0);
      checkAtLeast("limit", list.limit(), 1);
    } else if (query instanceof Query.DescribeFeed describe) {
      checkText("prefix", StreamNames.removeSuffixes(describe.prefix()));
    } else if (query instanceof Query.ReadFeed read) {
      checkText("prefix", StreamNames.removeSuffixes(read.prefix()));
      checkAtLeast("sequence", read.position().sequence(), 0);
      checkAtLeast("endSequence", read.endSequence(), read.position().sequence());
      checkAtLeast("limit", read.limit(), 1);
    } else if (query instanceof Query.PreviewRetention preview) {
      String problem = RetentionPolicy.findProblem(preview.policies());
      if (problem != null) {
        throw new ViolationException(problem);
      }
    } else if (query instanceof Query.ListTailed list) {
      checkAtLeast("minIdleMs", list.minIdleMs(), 0);
      checkAtLeast("limit", list.limit(), 1);
    } else if (query instanceof Query.ListStreams list) {
      // The prefix of a name's generations also has the separator.
      checkText("prefix", list.prefix(), limits.maxNameBytes() + 1L);
      checkAtLeast("minIdleMs", list.minIdleMs(), 0);
      checkAtLeast("limit", list.limit(), 1);
    }
  }

  private void checkNotification(Query.NotifyResolver query) throws ViolationException {
    checkText("reference", query.reference(), limits.getMaxReferenceBytes());
    ResolverRequest.Reason reason = query.reason();
    if (reason == ResolverRequest.Reason.SUPERSEDED || reason == ResolverRequest.Reason.PRECEDING) {
      throw new ViolationException("reason is " + reason + ", which only a leader may give");
    }
    AttemptId attempt = query.attempt();
    if (attempt == null
        ? reason.isAboutAttempt()
        : !reason.isAboutAttempt() || !attempt.stream().equals(query.stream())) {
      throw new ViolationException(
          "attempt %s does not match reason %s and stream \"%s\""
              .formatted(attempt, reason, query.stream()));
    }
  }

  private void checkRecords(RecordBatch records) throws ViolationException {
    checkLimit("records", records.getSizeBytes(), limits.maxRequestBytes(), "bytes");
    if (records.getSizeBytes() > limits.maxRecordBytes()) {
      var lengths = new IntSummaryStatistics();
      records.forEachRecord((array, offset, length) -> lengths.accept(length));
      checkLimit("a record", lengths.getMax(), limits.maxRecordBytes(), "bytes");
    }
  }

  private void checkContentType(String contentType) throws ViolationException {
    checkName("contentType", contentType);
    if (!PRINTABLE_ASCII.matchesAllOf(contentType) || contentType.charAt(0) == ' ') {
      throw new ViolationException(
          "contentType '" + contentType + "' must be printable ASCII without a leading space");
    }
  }

  /**
   * Names appear in logs, terminals and error messages, so they may not contain control characters.
   */
  private void checkName(String field, String name) throws ViolationException {
    if (name.isEmpty()) {
      throw new ViolationException(field + " must not be empty");
    }
    if (name.length() <= limits.maxNameBytes() && PRINTABLE_ASCII.matchesAllOf(name)) {
      return;
    }
    checkText(field, name);
    for (int index = 0; index < name.length(); index++) {
      if (Character.isISOControl(name.charAt(index))) {
        throw new ViolationException(
            "%s contains the control character U+%04X at index %s"
                .formatted(field, (int) name.charAt(index), index));
      }
    }
  }

  private void checkText(String field, String text) throws ViolationException {
    checkText(field, text, limits.maxNameBytes());
  }

  /**
   * An unpaired surrogate has no UTF-8 form, so it would differ between the leader's memory and the
   * log.
   */
  private void checkText(String field, String text, long maxBytes) throws ViolationException {
    int sizeBytes;
    try {
      sizeBytes = Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw new ViolationException(field + " is not valid Unicode: " + e.getMessage());
    }
    checkLimit(field, sizeBytes, maxBytes, "bytes");
  }

  private static void checkLimit(String field, long size, long limit, String unit)
      throws ViolationException {
    if (size > limit) {
      throw new ViolationException(
          ErrorCode.LIMIT_EXCEEDED,
          field + " has " + size + " " + unit + ", above the limit of " + limit);
    }
  }

  private static void checkAtLeast(String field, long value, long minimum)
      throws ViolationException {
    if (value < minimum) {
      throw new ViolationException(field + " is " + value + ", expected at least " + minimum);
    }
  }

  private static void checkSafeInteger(String field, long value) throws ViolationException {
    if (value < 0 || value > Epoch.MAX_COMPONENT) {
      throw new ViolationException(
          field + " is " + value + ", expected 0 to " + Epoch.MAX_COMPONENT);
    }
  }
}
