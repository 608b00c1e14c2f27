package io.epochstream.protocol.wire;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates messages by reflection, so that a type or component without an encoding fails a test.
 */
final class RandomValues {
  private static final List<String> STRINGS =
      List.of("", "a", "chat/42", "流/🙂\n\0", "x".repeat(200));

  final SplittableRandom random;

  RandomValues(long seed) {
    random = new SplittableRandom(seed);
  }

  <T> T createValue(Class<T> type) {
    return type.cast(createObject(type));
  }

  private Object createObject(Type type) {
    if (type instanceof ParameterizedType list) {
      return Stream.generate(() -> createObject(list.getActualTypeArguments()[0]))
          .limit(random.nextInt(3))
          .toList();
    } else if (type == long.class || type == Long.class) {
      return random.nextLong() >> random.nextInt(64);
    } else if (type == int.class) {
      return random.nextInt() >>> random.nextInt(1, 32);
    } else if (type == boolean.class) {
      return random.nextBoolean();
    } else if (type == String.class) {
      return drawElement(STRINGS.toArray());
    } else if (type == Epoch.class) {
      return new Epoch(
          random.nextInt(3), random.nextLong(Epoch.MAX_COMPONENT), Epoch.MAX_COMPONENT);
    } else if (type == RecordBatch.class) {
      return RecordBatch.ofStrings(
          Stream.generate(() -> createValue(String.class))
              .limit(random.nextInt(4))
              .toArray(String[]::new));
    } else if (type == SequenceRanges.class) {
      return SequenceRanges.of(0, random.nextLong(1, 500))
          .computeUnion(SequenceRanges.of(random.nextLong(1_000), Epoch.MAX_COMPONENT));
    } else if (type == RoutingTable.class) {
      long splitHash = random.nextLong(1, StreamHash.END);
      return new RoutingTable(
          createValue(String.class),
          List.of(new NodeInfo(1, HostAndPort.fromParts("::1", 4437), "machine", "zone")),
          List.of(
              new RoutingTable.Entry(new ShardRoute(0, 0, splitHash, List.of(1)), 0),
              new RoutingTable.Entry(
                  new ShardRoute(7, splitHash, StreamHash.END, List.of(1)), random.nextLong())));
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isEnum()) {
      return drawElement(rawType.getEnumConstants());
    }
    return rawType.isSealed()
        ? createObject(
            drawElement(
                Arrays.stream(rawType.getPermittedSubclasses())
                    .filter(subtype -> subtype != Command.Internal.class)
                    .toArray(Class<?>[]::new)))
        : createRecord(rawType);
  }

  private Object createRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Object[] values =
        Arrays.stream(components)
            .map(
                component ->
                    component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                            && random.nextBoolean()
                        ? null
                        : createObject(component.getGenericType()))
            .toArray();
    try {
      return type.getConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create " + type, e);
    }
  }

  private <T> T drawElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}
