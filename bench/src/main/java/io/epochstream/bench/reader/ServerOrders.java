package io.epochstream.bench.reader;

import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Draws the {@code urls} that an application would give to each page: the machines in random order,
 * and then again for each further node of a machine. The order ignores failures, so each reader has
 * to detect them itself.
 */
final class ServerOrders {
  /** Readers share the lists, because one list each would take gigabytes for 1,000 machines. */
  private static final int MAX_ORDER_COUNT = 4096;

  private final List<List<URI>> urlsByMachine = new ArrayList<>();
  private final List<List<URI>> orders = new ArrayList<>();
  private final Random random;
  private int nextIndex;

  ServerOrders(List<List<URI>> urlsByMachine, long seed) {
    urlsByMachine.forEach(urls -> this.urlsByMachine.add(new ArrayList<>(urls)));
    random = new Random(seed);
  }

  List<URI> drawOrder() {
    if (nextIndex == orders.size()) {
      orders.add(createOrder());
    }
    List<URI> order = orders.get(nextIndex);
    nextIndex = (nextIndex + 1) % MAX_ORDER_COUNT;
    return order;
  }

  private List<URI> createOrder() {
    Collections.shuffle(urlsByMachine, random);
    int maxNodeCount = 0;
    for (List<URI> urls : urlsByMachine) {
      Collections.shuffle(urls, random);
      maxNodeCount = Math.max(maxNodeCount, urls.size());
    }
    List<URI> order = new ArrayList<>();
    for (int nodeIndex = 0; nodeIndex < maxNodeCount; nodeIndex++) {
      for (List<URI> urls : urlsByMachine) {
        if (nodeIndex < urls.size()) {
          order.add(urls.get(nodeIndex));
        }
      }
    }
    return List.copyOf(order);
  }
}
