package io.epochstream.bench.backend.epochstream;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Striped;
import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.stream.Collectors;

/** Translates a workload's server events into faults of a local cluster. Thread-safe. */
final class ServerEvents implements AutoCloseable {
  private final LocalCluster cluster;
  private final FaultInjector injector;
  private final CpuAllocation cpus;

  /** Faults may overlap on a machine, but its graceful restart excludes them. */
  private final Striped<ReadWriteLock> machineLocks =
      Striped.lazyWeakReadWriteLock(Integer.MAX_VALUE);

  private final MachineChooser chooser;
  private final Multiset<URI> serversWithOutage = ConcurrentHashMultiset.create();
  private final ScheduledExecutorService loadSampler = Executors.newSingleThreadScheduledExecutor();

  ServerEvents(
      Workload workload,
      LocalCluster cluster,
      FaultInjector injector,
      CpuAllocation cpus,
      NodeApi api) {
    this.cpus = cpus;
    this.cluster = cluster;
    this.injector = injector;
    chooser = new MachineChooser(workload, cluster.getNodes(), injector.getMachines(), api);
    if (workload.getMeasuredEvents().stream()
        .anyMatch(event -> event.target() == TimedEvent.MachineSelector.BUSIEST)) {
      loadSampler.scheduleAtFixedRate(chooser::sampleLoad, 0, 1, TimeUnit.SECONDS);
    }
  }

  boolean supportsEvent(TimedEvent.Kind kind) {
    return switch (kind) {
      case SERVER_COLD_CACHE -> injector.canEvictPageCache();
      case SERVER_CPU_CONTENTION -> cpus.getCpusPerMachine() > 0;
      default -> true;
    };
  }

  boolean hasOutage(URI server) {
    return serversWithOutage.contains(server);
  }

  List<String> runEvent(TimedEvent event, Deployment.OutageListener listener)
      throws IOException, InterruptedException {
    long durationNanos = Timeline.secondsToNanos(event.forSeconds());
    switch (event.kind()) {
      case SERVER_ADD -> {
        return addMachines(event.share());
      }
      case SERVER_COLD_CACHE -> injector.evictPageCache();
      case SERVER_ROLLING_RESTART -> restartMachines(durationNanos);
      default -> {
        List<String> machines = chooser.chooseMachines(event);
        Iterable<ReadWriteLock> locks = machineLocks.bulkGet(machines);
        locks.forEach(lock -> lock.readLock().lock());
        try (Fault unused = injectFault(event, machines, listener)) {
          TimeUnit.NANOSECONDS.sleep(durationNanos);
        } finally {
          locks.forEach(lock -> lock.readLock().unlock());
        }
        return machines;
      }
    }
    return injector.getMachines();
  }

  @Override
  public void close() {
    loadSampler.shutdownNow();
  }

  /** Each new machine gets as many nodes and cores as an existing one. */
  private List<String> addMachines(double share) throws IOException {
    int machineCount = injector.getMachines().size();
    int nodesPerMachine = cluster.getNodes().size() / machineCount;
    List<String> added = new ArrayList<>();
    while (added.size() < share * machineCount) {
      String machine = "machine-" + (machineCount + added.size() + 1);
      for (int i = 0; i < nodesPerMachine; i++) {
        cluster.addNode(machine);
      }
      added.add(machine);
    }
    return added;
  }

  private Fault injectFault(
      TimedEvent event, List<String> machines, Deployment.OutageListener listener)
      throws IOException {
    return switch (event.kind()) {
      case SERVER_SLOW_DISK ->
          injector.slowDisks(
              machines, Duration.ofNanos(Timeline.millisToNanos(event.fsyncDelayMs())));
      case SERVER_CPU_CONTENTION ->
          new CpuContention(
              cpus,
              machines.stream().map(injector.getMachines()::indexOf).toList(),
              event.factor());
      case SERVER_CLOCK_STEP -> injector.stepClocks(machines, event.offsetMs());
      default -> injectOutage(event, machines, listener);
    };
  }

  private Fault injectOutage(
      TimedEvent event, List<String> machines, Deployment.OutageListener listener)
      throws IOException {
    Set<URI> servers =
        injector.getNodesOf(machines).stream().map(NodeProcess::getUrl).collect(Collectors.toSet());
    listener.onOutageChanged(servers, true);
    serversWithOutage.addAll(servers);
    Fault fault =
        switch (event.kind()) {
          case SERVER_POWER_LOSS -> injector.cutPower(machines, false);
          case SERVER_REPLACE -> injector.cutPower(machines, true);
          case SERVER_PAUSE -> injector.pauseMachines(machines);
          case SERVER_PARTITION ->
              injector.partitionMachines(machines, event.direction() == TimedEvent.Direction.BOTH);
          default -> throw new IllegalArgumentException(event.kind() + " is not an outage");
        };
    return () -> {
      fault.close();
      servers.forEach(serversWithOutage::remove);
      listener.onOutageChanged(servers, false);
    };
  }

  /**
   * Spreads the restarts over {@code durationNanos}. Each also waits until the previous one is
   * ready.
   */
  private void restartMachines(long durationNanos) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<String> machines = injector.getMachines();
    for (int i = 0; i < machines.size(); i++) {
      TimeUnit.NANOSECONDS.sleep(
          startNanos + durationNanos / machines.size() * i - System.nanoTime());
      Lock lock = machineLocks.get(machines.get(i)).writeLock();
      lock.lockInterruptibly();
      try {
        injector.restartMachine(machines.get(i));
      } finally {
        lock.unlock();
      }
      // A warm-up under load takes half a minute, and must not postpone the other faults.
      injector.waitUntilReady(machines.get(i));
    }
  }
}
