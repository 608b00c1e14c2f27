package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;

/**
 * Tails one name's conversation and its alias through production readers, and checks each event
 * against a {@link NameModel}.
 */
final class NameReaders {
  private final EventLoop loop;
  private final AsyncClient client;
  private final NameModel model;
  private final List<Flow.Subscription> subscriptions = new ArrayList<>();

  /** The alias reader's records, as a user would hold them. */
  private final List<String> heldTexts = new ArrayList<>();

  private long conversationOffset;
  private boolean hasAliasReaderEnded;
  private boolean closed;

  NameReaders(EventLoop loop, AsyncClient client, NameModel model) {
    this.loop = loop;
    this.client = client;
    this.model = model;
    readConversation();
    readAlias();
  }

  /**
   * Returns whether both readers have got everything. Every execution of the name must have ended.
   */
  boolean haveFinished() {
    return hasAliasReaderEnded && conversationOffset == model.getConversationSize();
  }

  void close() {
    closed = true;
    subscriptions.forEach(Flow.Subscription::cancel);
  }

  private void readConversation() {
    subscribe(
        StreamNames.getConversation(model.name),
        TailView.COMMITTED,
        event -> {
          if (event instanceof TailEvent.Conversation next) {
            checkState(
                next.entry().offset() == conversationOffset,
                "violation: %s follows offset %s",
                next,
                conversationOffset);
            model.checkEntry(next.entry(), /* isCurrent= */ false);
            conversationOffset = next.entry().getEndOffset();
          }
        },
        refusal -> {
          // Only a reader that never started reports a retryable failure.
          checkState(
              refusal.code().isRetryable() && conversationOffset == 0,
              "violation: the conversation reader of %s got %s",
              model.name,
              refusal);
          readConversation();
        });
  }

  private void readAlias() {
    heldTexts.clear();
    subscribe(
        model.name,
        TailView.COMMITTED,
        this::onAliasEvent,
        refusal -> {
          boolean hasDroppedRecords =
              model.generations.stream()
                  .anyMatch(generation -> generation.isDeleted || generation.firstOffset > 0);
          checkState(
              refusal.code().isRetryable() || hasDroppedRecords,
              "violation: the reader of %s got %s",
              model.name,
              refusal);
          readAlias();
        });
  }

  private void onAliasEvent(TailEvent event) {
    if (event instanceof TailEvent.Superseded) {
      heldTexts.clear();
    } else if (event instanceof TailEvent.Records records) {
      heldTexts.addAll(NameModel.toTexts(records.records()));
    } else if (event instanceof TailEvent.End end) {
      checkState(
          model.generations.stream()
              .anyMatch(
                  generation ->
                      generation.stream.equals(end.stream())
                          && generation.records.size() == end.offset()
                          && end.offset() - heldTexts.size() <= generation.firstOffset
                          && generation
                              .listTexts(end.offset() - heldTexts.size())
                              .equals(heldTexts)),
          "violation: the reader of %s holds %s at %s",
          model.name,
          heldTexts,
          end);
      checkState(
          end.reason().equals(GenerationWorkload.END_REASON),
          "violation: the reader of %s stopped at %s",
          model.name,
          end);
      hasAliasReaderEnded = true;
    }
  }

  /** The handlers run in their own tasks, because a publisher would only log their exceptions. */
  private void subscribe(
      String stream,
      TailView view,
      Consumer<TailEvent> onEvent,
      Consumer<Response.Refused> onRefusal) {
    client
        .createPublisher(stream, view, TailPosition.START)
        .subscribe(
            new Flow.Subscriber<TailEvent>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscriptions.add(subscription);
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(TailEvent event) {
                runUnlessClosed(() -> onEvent.accept(event));
              }

              @Override
              public void onError(Throwable error) {
                runUnlessClosed(
                    () -> onRefusal.accept(((EpochStreamException) error).getRefusal()));
              }

              @Override
              public void onComplete() {}
            });
  }

  private void runUnlessClosed(Runnable task) {
    loop.execute(
        () -> {
          if (!closed) {
            task.run();
          }
        });
  }
}
