package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.GenerationDeleter;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.simulation.NameModel.Generation;
import io.epochstream.testkit.simulation.NameModel.StoredRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks aliases, forks, chain fences and conversations. One name at a time gets executions,
 * messages, resets, trims and deletes, until all its generations are deleted. The order of all
 * commands is fixed, so a {@link NameModel} knows each response. {@link NameReaders} tail the name
 * from another host.
 */
final class GenerationWorkload {
  static final String END_REASON = "finished";

  private static final String CONTENT_TYPE = ContentKind.DEFAULT_CONTENT_TYPE;
  private static final String CHILD = "child/1";
  private static final long MAX_GAP_NANOS = 20_000_000;
  private static final long ATTEMPT_TIMEOUT_MS = TimeUnit.DAYS.toMillis(1);
  private static final int MEAN_STEP_COUNT = 25;
  private static final int STEPS_PER_IDLE_TIME = 3;

  private final Trace trace;
  private final String prefix;
  private final long maxIdleNanos;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final ClusterChannel channel;
  private final EventLoop readerLoop;
  private final AsyncClient readerClient;
  private final List<Execution> executions = new ArrayList<>();
  private NameModel model = new NameModel("");
  private @Nullable NameReaders readers;

  /** Numbers the names, generations, tasks and records. */
  private long nextNumber;

  private boolean stopping;
  private boolean stopped;

  /** A workflow execution with one child, which always names the first generation. */
  private static final class Execution {
    final Generation root;
    Generation head;
    @Nullable Generation side;
    boolean hasChildSurvived = true;
    Command.@Nullable Open lastOwnerOpen;
    Command.@Nullable Open lastChildOpen;

    Execution(Generation root) {
      this.root = root;
      head = root;
    }

    boolean isForked() {
      return !head.stream.equals(root.stream);
    }
  }

  GenerationWorkload(SimulatedCluster cluster, SimulatedClient writer, SimulatedClient reader) {
    this(cluster, writer, reader, "generations/", Duration.ZERO);
  }

  /**
   * With a positive {@code maxIdleTime}, a name repeatedly closes its executions, stays idle for up
   * to that time, and continues.
   */
  GenerationWorkload(
      SimulatedCluster cluster,
      SimulatedClient writer,
      SimulatedClient reader,
      String prefix,
      Duration maxIdleTime) {
    this.prefix = prefix;
    maxIdleNanos = maxIdleTime.toNanos();
    trace = cluster.trace;
    loop = writer.loop;
    random = loop.getRandom();
    channel = writer.openChannel();
    readerLoop = reader.loop;
    // Without the check of tail waits, which assumes that a stream's offsets only rise.
    readerClient =
        new AsyncClient(
            readerLoop,
            new RoutingChannel(readerLoop, reader.network, cluster.seeds, ChannelOptions.DEFAULT),
            OutcomeSource.NONE);
    loop.execute(this::startName);
  }

  /** Stops once the current name's executions have ended and its readers have finished. */
  void requestStop() {
    stopping = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void startName() {
    NameModel name = new NameModel(prefix + nextNumber++);
    model = name;
    executions.clear();
    readerLoop.execute(() -> readers = new NameReaders(readerLoop, readerClient, name));
    // The first message is never deleted alone, so it keeps the conversation in existence.
    writeMessage(() -> startExecution(this::verifyName));
  }

  private void runNextStep() {
    if (stopping || random.nextInt(MEAN_STEP_COUNT) == 0) {
      closeExecutions(0, () -> runAfterIdleTime(this::finishName));
      return;
    }
    if (maxIdleNanos > 0 && random.nextInt(STEPS_PER_IDLE_TIME) == 0) {
      closeExecutions(0, () -> runAfterIdleTime(this::resumeName));
      return;
    }
    Execution latest = executions.get(executions.size() - 1);
    Runnable next = this::verifyName;
    switch (random.nextInt(13)) {
      case 0 -> startExecution(next);
      case 1 -> writeMessage(next);
      case 2, 3 -> forkExecution(latest, next);
      case 4 -> trimGeneration(latest.head, next);
      case 5 -> deleteRoot(latest, next);
      case 6, 7 -> writeChild(latest, next);
      case 8 -> writeOwner(executions.get(random.nextInt(executions.size())), next);
      case 9 -> writeMessageBeforeCommit(latest, next);
      default -> writeOwner(latest, next);
    }
  }

  private Generation addGeneration() {
    return model.addGeneration(createGenerationName());
  }

  private String createGenerationName() {
    return StreamNames.pinGeneration(model.name, "g" + nextNumber++);
  }

  private void startExecution(Runnable next) {
    Execution execution = new Execution(addGeneration());
    executions.add(execution);
    // The first generation, which the readers await, is never a placeholder.
    if (model.generations.size() > 2 && random.nextInt(3) == 0) {
      retryBeforeFirstWrite(
          execution, () -> writeOwner(execution, () -> verifyCleanupIsRefused(next)));
    } else {
      writeOwner(execution, next);
    }
  }

  private void retryBeforeFirstWrite(Execution execution, Runnable next) {
    String failed = execution.root.stream;
    execution.head = addGeneration();
    trace.countEvent("generations: retry before the first write", 1);
    Command seed =
        new Command.Seed(
            execution.head.stream,
            failed,
            List.of(),
            List.of(CHILD),
            CONTENT_TYPE,
            "",
            loop.currentTimeMillis());
    send(
        new Command.Supersede(failed, execution.head.stream),
        Response.Superseded.class,
        reply -> send(seed, Response.Done.class, done -> next.run()));
  }

  /** A request by plain name may be meant for an earlier execution. */
  private void verifyCleanupIsRefused(Runnable next) {
    expectRefusal(new Command.Trim(model.name, 0, 0), ErrorCode.STREAM_CONFLICT, next);
  }

  private void writeMessage(Runnable next) {
    Generation message = addGeneration();
    RecordBatch records = createRecords();
    NameModel.toTexts(records).forEach(text -> model.addRecord(message, "", text));
    sendMessage(message, records, next);
  }

  private void sendMessage(Generation message, RecordBatch records, Runnable next) {
    send(
        new Command.Create(message.stream, CONTENT_TYPE, Expiry.NEVER, records, /* close= */ true),
        Response.Written.class,
        written -> next.run());
  }

  /** The engine has completed the prepared attempt, so the message must follow its late commit. */
  private void writeMessageBeforeCommit(Execution execution, Runnable next) {
    trace.countEvent("generations: message before a late commit", 1);
    AtomicInteger pendingCount = new AtomicInteger(2);
    Runnable onAnswered =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            next.run();
          }
        };
    prepareOwner(
        execution,
        commit -> {
          Generation message = addGeneration();
          RecordBatch records = createRecords();
          scheduleStep(
              () -> {
                commit.accept(onAnswered);
                NameModel.toTexts(records).forEach(text -> model.addRecord(message, "", text));
              });
          sendMessage(message, records, onAnswered);
        });
  }

  private RecordBatch createRecords() {
    return RecordBatch.ofStrings(
        Stream.generate(() -> Long.toString(nextNumber++))
            .limit(random.nextInt(1, 3))
            .toArray(String[]::new));
  }

  private void writeOwner(Execution execution, Runnable next) {
    prepareOwner(execution, commit -> commit.accept(next));
  }

  private void prepareOwner(Execution execution, Consumer<Consumer<Runnable>> onPrepared) {
    openAttempt(
        new AttemptId(
            execution.head.stream,
            AttemptId.DEFAULT_PRODUCER,
            new Epoch(0, nextNumber++, 1),
            "writer"),
        open -> {
          execution.lastOwnerOpen = open;
          prepareAttempt(open.attempt(), execution.head, onPrepared);
        });
  }

  private void writeChild(Execution execution, Runnable next) {
    if (!execution.hasChildSurvived && execution.side == null) {
      execution.side = model.addGeneration(StreamNames.getSideGeneration(execution.head.stream));
    }
    Generation target =
        execution.hasChildSurvived ? execution.head : requireNonNull(execution.side);
    openAttempt(
        new AttemptId(execution.root.stream, CHILD, new Epoch(0, nextNumber++, 1), "writer"),
        open -> {
          checkState(
              open.stream().equals(target.stream),
              "violation: a child of %s opened on %s, expected %s",
              execution.root.stream,
              open.stream(),
              target.stream);
          if (execution.isForked()) {
            trace.countEvent("generations: redirected child", 1);
          }
          AttemptId id = open.attempt();
          execution.lastChildOpen =
              new Command.Open(
                  new AttemptId(execution.root.stream, CHILD, id.epoch(), "zombie"),
                  open.startedAtMs(),
                  List.of(),
                  0,
                  CONTENT_TYPE,
                  "");
          prepareAttempt(open.attempt(), target, commit -> commit.accept(next));
        });
  }

  /**
   * Follows redirects. The purge horizon or the nodes' wrong clocks can refuse an attempt, and the
   * engine then retries it.
   */
  private void openAttempt(AttemptId id, Consumer<Command.Open> onOpened) {
    Command.Open open =
        new Command.Open(
            id, loop.currentTimeMillis(), List.of(), ATTEMPT_TIMEOUT_MS, CONTENT_TYPE, "");
    send(
        open,
        Response.class,
        response -> {
          if (!(response instanceof Refused refusal)) {
            onOpened.accept(open);
          } else if (refusal.next() != null) {
            openAttempt(refusal.next(), onOpened);
          } else {
            checkState(
                refusal.detail().contains("startedAtMs"), "violation: %s got %s", open, refusal);
            Epoch retry = new Epoch(0, id.epoch().task(), id.epoch().attempt() + 1);
            scheduleStep(
                () ->
                    openAttempt(
                        new AttemptId(id.stream(), id.producer(), retry, id.writer()), onOpened));
          }
        });
  }

  /** Passes to {@code onPrepared} an action that commits the attempt and then runs its argument. */
  private void prepareAttempt(
      AttemptId id, Generation generation, Consumer<Consumer<Runnable>> onPrepared) {
    RecordBatch records = createRecords();
    send(
        new Command.Append(id, 0, records),
        Response.Appended.class,
        appended ->
            send(
                new Command.Prepare(id, records.getRecordCount(), false),
                Response.Done.class,
                prepared ->
                    onPrepared.accept(
                        next -> {
                          Response expected =
                              new Response.Committed(
                                  generation.records.size(), records.getRecordCount());
                          NameModel.toTexts(records)
                              .forEach(text -> model.addRecord(generation, id.producer(), text));
                          send(
                              new Command.Commit(id),
                              Response.Committed.class,
                              committed -> {
                                checkState(
                                    committed.equals(expected),
                                    "violation: %s got %s, expected %s",
                                    id,
                                    committed,
                                    expected);
                                next.run();
                              });
                        })));
  }

  /**
   * Supersedes the head while an attempt is prepared, as a resolver may, and seeds its successor.
   */
  private void forkExecution(Execution execution, Runnable next) {
    String fork = createGenerationName();
    prepareOwner(
        execution,
        commit ->
            send(
                new Command.Supersede(execution.head.stream, fork),
                Response.Superseded.class,
                reply -> {
                  StreamInfo source = requireNonNull(reply.stream());
                  checkState(
                      reply.next().equals(fork) && source.closed() && !source.hasEnded(),
                      "violation: the supersede by %s got %s",
                      fork,
                      reply);
                  Command early =
                      new Command.Open(
                          new AttemptId(fork, CHILD, new Epoch(0, 0, 1), "writer"),
                          1,
                          List.of(),
                          0,
                          CONTENT_TYPE,
                          "",
                          SeedPolicy.REQUIRED,
                          0);
                  commit.accept(
                      () ->
                          expectRefusal(
                              early,
                              ErrorCode.NOT_SEEDED,
                              () -> seedFork(execution, source, fork, next)));
                }));
  }

  private void seedFork(Execution execution, StreamInfo source, String fork, Runnable next) {
    Generation head = execution.head;
    long resetOffset = random.nextLong(model.getConversationSize() + 1);
    execution.hasChildSurvived &= random.nextInt(4) > 0;
    Predicate<StoredRecord> survives =
        record ->
            record.producer().equals(CHILD)
                ? execution.hasChildSurvived
                : record.conversationOffset() < resetOffset;
    List<SeedRange> ranges = new ArrayList<>();
    for (int offset = (int) head.firstOffset; offset < head.records.size(); offset++) {
      if (survives.test(requireNonNull(head.records.get(offset)))) {
        ranges.add(new SeedRange(head.stream, source.incarnation(), offset, offset + 1L));
      }
    }
    // A seed without ranges is a retry, which also discards the trimmed records.
    boolean keepsTrimmedRecords = !ranges.isEmpty();
    if (keepsTrimmedRecords) {
      ranges.add(0, new SeedRange(head.stream, source.incarnation(), 0, head.firstOffset));
    }
    execution.head = model.addFork(head, fork, keepsTrimmedRecords, survives);
    execution.side = null;
    trace.countEvent("generations: fork", 1);
    send(
        new Command.Seed(
            fork,
            head.stream,
            ranges,
            execution.hasChildSurvived ? List.of(CHILD) : List.of(),
            CONTENT_TYPE,
            "",
            loop.currentTimeMillis()),
        Response.Done.class,
        done -> checkChildZombie(execution, next));
  }

  /** The child's last attempt has committed in a predecessor, so no fork may accept its epoch. */
  private void checkChildZombie(Execution execution, Runnable next) {
    // After a delete, the purge horizon may have replaced the fences.
    if (execution.lastChildOpen == null || execution.root.isDeleted) {
      next.run();
    } else {
      expectRefusal(execution.lastChildOpen, ErrorCode.FENCED, next);
    }
  }

  private void trimGeneration(Generation generation, Runnable next) {
    generation.firstOffset = random.nextLong(generation.firstOffset, generation.records.size() + 1);
    send(
        new Command.Trim(generation.stream, 0, generation.firstOffset),
        Response.Described.class,
        described -> next.run());
  }

  /**
   * Deletes the first generation, which is superseded or still open. In the second case the
   * execution writes again, but its earlier attempt cannot.
   */
  private void deleteRoot(Execution execution, Runnable next) {
    Generation deleted = execution.root;
    if (model.generations.stream()
        .noneMatch(
            generation -> generation.stream.equals(deleted.stream) && !generation.isDeleted)) {
      next.run();
      return;
    }
    model.generations.stream()
        .filter(generation -> generation.stream.equals(deleted.stream))
        .forEach(generation -> generation.isDeleted = true);
    trace.countEvent("generations: delete", 1);
    send(
        new Command.Delete(deleted.stream, 0),
        Response.class,
        response -> {
          checkState(
              response instanceof Response.Done
                  || (response instanceof Refused refusal
                      && refusal.code() == ErrorCode.STREAM_NOT_FOUND),
              "violation: the delete of %s got %s",
              deleted.stream,
              response);
          if (execution.isForked()) {
            next.run();
          } else {
            Generation previous = execution.head;
            execution.head = model.addGeneration(deleted.stream);
            execution.head.deletedRecords.addAll(previous.deletedRecords);
            previous.records.forEach(
                record -> execution.head.deletedRecords.add(requireNonNull(record)));
            expectRefusal(
                requireNonNull(execution.lastOwnerOpen),
                ErrorCode.FENCED,
                () -> writeOwner(execution, next));
          }
        });
  }

  /**
   * Requires that the plain name means the latest execution, and that the conversation is complete.
   */
  private void verifyName() {
    verifyAlias(
        () ->
            verifyConversation(
                random.nextLong(model.getConversationSize()),
                () -> scheduleStep(this::runNextStep)));
  }

  private void verifyAlias(Runnable next) {
    Generation alias = executions.get(executions.size() - 1).head;
    send(
        new Query.Read(model.name, 0, alias.firstOffset, 1 << 20),
        Response.Records.class,
        page -> {
          List<String> texts = listTexts(page);
          List<String> expected = alias.listTexts(alias.firstOffset);
          checkState(
              page.stream().name().equals(alias.stream)
                  && page.stream().firstOffset() == alias.firstOffset
                  && page.stream().nextOffset() == alias.records.size()
                  && texts.isEmpty() == expected.isEmpty()
                  && Collections.indexOfSubList(expected, texts) == 0,
              "violation: %s has %s in %s, expected %s in %s",
              model.name,
              texts,
              page.stream(),
              expected,
              alias.stream);
          next.run();
        });
  }

  private void verifyConversation(long offset, Runnable next) {
    send(
        new Query.Read(StreamNames.getConversation(model.name), 0, offset, 1 << random.nextInt(16)),
        Response.ConversationPage.class,
        page -> {
          checkState(
              page.stream().nextOffset() == model.getConversationSize()
                  && !page.entries().isEmpty(),
              "violation: %s, expected %s offsets",
              page,
              model.getConversationSize());
          long nextOffset = offset;
          for (ConversationEntry entry : page.entries()) {
            checkState(
                entry.offset() == nextOffset, "violation: %s skips offset %s", page, nextOffset);
            model.checkEntry(entry, /* isCurrent= */ true);
            nextOffset = entry.getEndOffset();
          }
          next.run();
        });
  }

  private void runAfterIdleTime(Runnable step) {
    if (maxIdleNanos == 0) {
      step.run();
    } else {
      loop.schedule(random.nextLong(maxIdleNanos), step);
    }
  }

  /** Each kind of request is sometimes the first one after an idle time. */
  private void resumeName() {
    Execution latest = executions.get(executions.size() - 1);
    Runnable next =
        () -> {
          executions.clear();
          startExecution(this::verifyName);
        };
    switch (random.nextInt(7)) {
      case 0 -> writeMessage(next);
      case 1 -> trimGeneration(latest.head, next);
      case 2 -> verifyAlias(next);
      case 3 -> verifyConversation(0, next);
      case 4 ->
          verifyListing(
              new ScanCursor(StreamHash.hashName(model.name), ""), new ArrayList<>(), next);
      case 5 ->
          verifyGeneration(model.generations.get(random.nextInt(model.generations.size())), next);
      default -> next.run();
    }
  }

  private void verifyListing(@Nullable ScanCursor cursor, List<String> names, Runnable next) {
    if (cursor != null) {
      send(
          new Query.ListStreams(
              cursor, StreamNames.getConversation(model.name), true, 0, random.nextInt(1, 5)),
          Response.StreamPage.class,
          page -> {
            page.streams().forEach(stream -> names.add(stream.name()));
            verifyListing(page.next(), names, next);
          });
      return;
    }
    List<String> expected =
        model.generations.stream()
            .filter(generation -> !generation.isDeleted)
            .map(generation -> generation.stream)
            .sorted()
            .toList();
    checkState(names.equals(expected), "violation: a listing has %s, expected %s", names, expected);
    next.run();
  }

  /** Selects {@code generation} by its incarnation, and reads it in small pages. */
  private void verifyGeneration(Generation generation, Runnable next) {
    if (generation.isDeleted) {
      next.run();
      return;
    }
    send(
        new Query.Describe(generation.stream),
        Response.Described.class,
        described ->
            runAfterIdleTime(
                () ->
                    verifyRecords(
                        generation,
                        described.stream().incarnation(),
                        generation.firstOffset,
                        next)));
  }

  private void verifyRecords(Generation generation, long incarnation, long offset, Runnable next) {
    send(
        new Query.Read(model.name, incarnation, offset, 1 << random.nextInt(10)),
        Response.Records.class,
        page -> {
          List<String> texts = listTexts(page);
          List<String> expected = generation.listTexts(offset);
          checkState(
              texts.isEmpty() == expected.isEmpty()
                  && Collections.indexOfSubList(expected, texts) == 0,
              "violation: %s has %s from offset %s, expected %s",
              generation.stream,
              texts,
              offset,
              expected);
          if (texts.size() < expected.size()) {
            verifyRecords(generation, incarnation, offset + texts.size(), next);
          } else {
            next.run();
          }
        });
  }

  private static List<String> listTexts(Response.Records page) {
    return page.ranges().stream()
        .flatMap(range -> NameModel.toTexts(range.records()).stream())
        .toList();
  }

  private void closeExecutions(int index, Runnable next) {
    if (index == executions.size()) {
      next.run();
    } else {
      send(
          new Command.Close(executions.get(index).head.stream, 0, END_REASON),
          Response.Described.class,
          closed -> closeExecutions(index + 1, next));
    }
  }

  /** The last name stays, so that the replicas are compared on it. */
  private void finishName() {
    NameReaders current = readers;
    if (current == null || !current.haveFinished()) {
      scheduleStep(this::finishName);
      return;
    }
    readers = null;
    current.close();
    trace.countEvent("generations: name read to its end", 1);
    if (stopping) {
      stopped = true;
      channel.close();
      readerLoop.execute(readerClient::close);
      return;
    }
    new GenerationDeleter(
            (request, callback) -> send(request, Response.class, callback),
            model.name,
            response -> {
              checkState(
                  response instanceof Response.Done,
                  "violation: the delete of all generations of %s got %s",
                  model.name,
                  response);
              expectRefusal(
                  new Query.Describe(model.generations.get(0).stream),
                  ErrorCode.STREAM_NOT_FOUND,
                  this::startName);
            })
        .start();
  }

  private void expectRefusal(Request request, ErrorCode code, Runnable next) {
    send(
        request,
        Refused.class,
        refusal -> {
          if (refusal.next() != null
              && request instanceof Command.Open open
              && !StreamNames.isSideGeneration(refusal.next().stream())) {
            // A long chain of forks takes several opens.
            expectRefusal(
                new Command.Open(
                    refusal.next(), open.startedAtMs(), List.of(), 0, CONTENT_TYPE, ""),
                code,
                next);
            return;
          }
          checkState(
              refusal.code() == code, "violation: %s got %s, expected %s", request, refusal, code);
          next.run();
        });
  }

  /** Resends {@code request} until its response is final, which must be a {@code type}. */
  private <T extends Response> void send(Request request, Class<T> type, Consumer<T> callback) {
    channel.send(
        request,
        response -> {
          if (response instanceof Refused refusal && refusal.code().isRetryable()) {
            scheduleStep(() -> send(request, type, callback));
            return;
          }
          checkState(type.isInstance(response), "violation: %s got %s", request, response);
          callback.accept(type.cast(response));
        });
  }

  private void scheduleStep(Runnable step) {
    loop.schedule(random.nextLong(MAX_GAP_NANOS), step);
  }
}
