package io.epochstream.bench.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ServerOrdersTest {
  @Test
  void readersOfANodeSpreadOverAllNodesOfTheOtherMachines() {
    ServerOrders orders =
        new ServerOrders(
            Stream.of("http://a", "http://b", "http://c")
                .map(host -> List.of(URI.create(host + ":1"), URI.create(host + ":2")))
                .toList(),
            1);
    Multiset<List<URI>> firstPairs = HashMultiset.create();
    for (int i = 0; i < 4800; i++) {
      List<URI> order = orders.drawOrder();
      assertThat(order).hasSize(6).doesNotHaveDuplicates();
      assertThat(order.get(1).getHost()).isNotEqualTo(order.get(0).getHost());
      firstPairs.add(order.subList(0, 2));
    }

    assertThat(firstPairs.entrySet())
        .hasSize(24)
        .allSatisfy(pair -> assertThat(pair.getCount()).isBetween(150, 250));
  }
}
