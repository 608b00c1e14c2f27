package io.epochstream.gateway.http.output;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.ObjectPool;
import io.epochstream.testsupport.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteQueueTest {
  private static final int QUEUE_COUNT = 4;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void queuesThatShareAPoolReturnOnlyTheirOwnBytesInOrder(long seed) {
    Random random = new Random(seed);
    OutputBudget budget = new OutputBudget(new ManualLoop(), Long.MAX_VALUE);
    ObjectPool<ByteQueue.Node> pool = ByteQueue.createPool();
    List<ByteQueue> queues =
        Stream.generate(() -> new ByteQueue(budget, pool)).limit(QUEUE_COUNT).toList();
    List<ByteBuf> expectedContents =
        Stream.generate(() -> Unpooled.buffer()).limit(QUEUE_COUNT).toList();

    for (int step = 0; step < 5000; step++) {
      int index = random.nextInt(QUEUE_COUNT);
      ByteQueue queue = queues.get(index);
      ByteBuf expected = expectedContents.get(index);
      byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(16))];
      random.nextBytes(bytes);
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> {
          queue.addBytes(bytes);
          expected.writeBytes(bytes);
        }
        case 3, 4, 5 -> {
          queue.copyBytes(bytes, bytes.length - 1);
          expected.writeBytes(bytes, 0, bytes.length - 1);
          random.nextBytes(bytes);
        }
        case 6 -> {
          queue.clear();
          expected.clear();
        }
        default -> {
          ByteBuffer output = ByteBuffer.allocate(random.nextInt(expected.readableBytes() + 1));
          queue.moveBytes(output, output.capacity());
          assertThat(output.flip()).isEqualTo(expected.readSlice(output.capacity()).nioBuffer());
        }
      }
      assertThat(queue.getSizeBytes()).isEqualTo(expected.readableBytes());
    }

    queues.forEach(ByteQueue::clear);
    assertThat(queues).extracting(ByteQueue::getUnsharedBytes).containsOnly(0L);
  }
}
