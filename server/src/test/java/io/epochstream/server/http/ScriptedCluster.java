package io.epochstream.server.http;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A cluster channel that a test answers, and a loop whose tasks and clock that test advances. */
final class ScriptedCluster implements ClusterChannel, EventLoop {
  final ArrayDeque<Consumer<Response>> callbacks = new ArrayDeque<>();
  final List<Subscriber> subscribers = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final EmbeddedChannel timers = new EmbeddedChannel();
  private final RandomGenerator random = new SplittableRandom(1);
  private long nowNanos;

  ScriptedCluster() {
    timers.freezeTime();
  }

  void sendResponse(Response response) {
    callbacks.remove().accept(response);
  }

  void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    timers.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
    timers.runPendingTasks();
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    callbacks.add(callback);
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    subscribers.add(subscriber);
    return () -> subscribers.remove(subscriber);
  }

  @Override
  public void close() {
    subscribers.clear();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    var timer = timers.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long currentTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
