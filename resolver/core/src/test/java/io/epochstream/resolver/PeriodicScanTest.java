package io.epochstream.resolver;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.testsupport.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeriodicScanTest {
  @ParameterizedTest
  @CsvSource({"1, 4", "1000, 2"})
  void lateItemsBlockLaterShardsOnlyAboveTheirLimit(int itemsPerShard, int expectedShardCount) {
    long shardWidth = StreamHash.END / 4;
    ManualLoop loop = new ManualLoop();
    Set<Long> visitedHashes = new HashSet<>();
    new PeriodicScan<String>(
            loop,
            ResolverMembership.Share.ALL.hashes(),
            hash -> OptionalLong.empty(),
            Runnable::run,
            cursor -> {
              visitedHashes.add(cursor.hash());
              long nextHash = cursor.hash() + shardWidth;
              return CompletableFuture.completedFuture(
                  new PeriodicScan.Page<>(
                      Collections.nCopies(itemsPerShard, "attempt"),
                      nextHash == StreamHash.END ? null : new ScanCursor(nextHash, "")));
            },
            item -> new CompletableFuture<>(),
            page -> Duration.ZERO,
            Duration.ofSeconds(1),
            () -> visitedHashes.size() == 4)
        .start();

    loop.runAllTimers();

    assertThat(visitedHashes).hasSize(expectedShardCount);
  }

  @Test
  void passContinuesAtTheFirstHashBehindAnUnavailableShard() {
    long shardEnd = StreamHash.END / 4;
    ManualLoop loop = new ManualLoop();
    List<Long> answeredHashes = new ArrayList<>();
    new PeriodicScan<String>(
            loop,
            ResolverMembership.Share.ALL.hashes(),
            hash -> OptionalLong.of(hash < shardEnd ? shardEnd : StreamHash.END),
            Runnable::run,
            cursor -> {
              if (cursor.hash() < shardEnd) {
                return new CompletableFuture<>();
              }
              answeredHashes.add(cursor.hash());
              return CompletableFuture.completedFuture(new PeriodicScan.Page<>(List.of(), null));
            },
            item -> CompletableFuture.completedFuture(true),
            page -> Duration.ZERO,
            Duration.ofSeconds(1),
            () -> !answeredHashes.isEmpty())
        .start();

    loop.runAllTimers();

    assertThat(answeredHashes).containsExactly(shardEnd);
  }

  @Test
  void secondPassWalksManyShardsInConcurrentRanges() throws Exception {
    int shardCount = 4096;
    long shardWidth = StreamHash.END / shardCount;
    List<Long> visitedShards = new ArrayList<>();
    CompletableFuture<List<Long>> secondPass = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      new PeriodicScan<String>(
              loop,
              ResolverMembership.Share.ALL.hashes(),
              hash -> OptionalLong.empty(),
              Runnable::run,
              cursor -> {
                if (cursor.hash() == 0 && visitedShards.size() > shardCount) {
                  secondPass.complete(
                      List.copyOf(visitedShards.subList(shardCount, visitedShards.size())));
                }
                long shard = cursor.hash() / shardWidth;
                visitedShards.add(shard);
                return CompletableFuture.completedFuture(
                    new PeriodicScan.Page<>(
                        List.of(),
                        shard + 1 == shardCount
                            ? null
                            : new ScanCursor((shard + 1) * shardWidth, "")));
              },
              item -> CompletableFuture.completedFuture(true),
              page -> Duration.ZERO,
              Duration.ofMillis(1),
              secondPass::isDone)
          .start();

      List<Long> shards = secondPass.get(30, TimeUnit.SECONDS);
      assertThat(Set.copyOf(shards)).hasSize(shardCount);
      assertThat(shards).startsWith(0L, 819L, 1638L, 2457L, 3276L);
    }
  }

  @Test
  void passAfterSlowResponsesWalksConcurrentRanges() {
    long shardWidth = StreamHash.END / 4;
    List<Long> pendingShards = new ArrayList<>();
    CompletableFuture<Void> overlap = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      new PeriodicScan<String>(
              loop,
              ResolverMembership.Share.ALL.hashes(),
              hash -> OptionalLong.empty(),
              Runnable::run,
              cursor -> {
                long shard = cursor.hash() / shardWidth;
                pendingShards.add(shard);
                ScanCursor next = shard == 3 ? null : new ScanCursor((shard + 1) * shardWidth, "");
                CompletableFuture<PeriodicScan.Page<String>> page = new CompletableFuture<>();
                loop.schedule(
                    TimeUnit.MILLISECONDS.toNanos(260),
                    () -> {
                      pendingShards.remove(shard);
                      page.complete(new PeriodicScan.Page<>(List.of(), next));
                    });
                if (pendingShards.size() > 1) {
                  overlap.complete(null);
                }
                return page;
              },
              item -> CompletableFuture.completedFuture(true),
              page -> Duration.ZERO,
              Duration.ofMillis(1),
              overlap::isDone)
          .start();

      assertThat(overlap).succeedsWithin(Duration.ofSeconds(30));
    }
  }
}
