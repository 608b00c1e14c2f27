package io.epochstream.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.Epoch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrowingSubscriberTest {
  @ParameterizedTest
  @ValueSource(classes = {IOException.class, AssertionError.class})
  void otherReadersOfTheStreamReachTheEndMarker(Class<? extends Throwable> failureType)
      throws ReflectiveOperationException {
    Throwable failure = failureType.getConstructor().newInstance();
    FakeStream stream = new FakeStream(1);
    Epoch epoch = new Epoch(0, 1, 1);
    stream.createStream();
    stream.stageRecords(epoch, 10);
    stream.commitAttempt(epoch);
    stream.endStream();
    Flow.Publisher<TailEvent> publisher =
        new AsyncClient(stream, stream, OutcomeSource.NONE)
            .createPublisher(FakeStream.NAME, TailView.COMMITTED, TailPosition.START);
    List<TailEvent> events = new ArrayList<>();

    publisher.subscribe(new ForwardingSubscriber(event -> throwUndeclared(failure)));
    publisher.subscribe(new ForwardingSubscriber(events::add));
    stream.runUntilIdle();

    assertThat(events).last().isInstanceOf(TailEvent.End.class);
    assertThat(stream.getSubscriptionCount()).isZero();
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUndeclared(Throwable failure) throws T {
    throw (T) failure;
  }

  private record ForwardingSubscriber(Consumer<TailEvent> consumer)
      implements Flow.Subscriber<TailEvent> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(TailEvent event) {
      consumer.accept(event);
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onComplete() {}
  }
}
