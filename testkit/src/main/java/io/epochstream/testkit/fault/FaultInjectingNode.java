package io.epochstream.testkit.fault;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.server.node.ChildNode;
import io.epochstream.server.node.NodeEnvironment;
import io.epochstream.server.node.RuntimeDecorator;
import io.epochstream.server.node.ServerCommand;
import io.epochstream.storage.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The main class of a production node whose disk, store, network and clock are wrapped. It reads
 * {@link NodeFaults} from standard input, one JSON object per line.
 */
public final class FaultInjectingNode implements RuntimeDecorator {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private final List<FaultInjectingNetwork> networks = new CopyOnWriteArrayList<>();
  private volatile NodeFaults faults = NodeFaults.NONE;
  private volatile @Nullable EventLoop shardLoop;

  private FaultInjectingNode() {}

  public static void main(String[] arguments) {
    FaultInjectingNode node = new FaultInjectingNode();
    ChildNode.runNode(new ServerCommand(node), arguments, node::applyFaults);
  }

  @Override
  public NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
    shardLoop = environment.loop();
    return new NodeEnvironment(
        new FaultInjectingLoop(environment.loop(), () -> faults),
        decorateGatewayNetwork(environment.loop(), environment.network()),
        new FaultInjectingDisk(environment.disk(), () -> faults),
        new FaultInjectingStore(environment.store(), () -> faults),
        environment.logExecutor(),
        environment.logCopyExecutor(),
        environment.storeWriteExecutor(),
        environment.storeFlushExecutor(),
        environment.readExecutor(),
        environment.bulkReadExecutor());
  }

  @Override
  public Disk decorateSegmentDisk(Disk disk) {
    return new FaultInjectingDisk(disk, () -> faults);
  }

  @Override
  public Network decorateGatewayNetwork(EventLoop loop, Network network) {
    FaultInjectingNetwork wrapper = new FaultInjectingNetwork(loop, network, () -> faults);
    networks.add(wrapper);
    return wrapper;
  }

  private void blockLoop() {
    while (faults.shardLoopBlocked()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  private void applyFaults(String line) {
    try {
      faults = MAPPER.readValue(line, NodeFaults.class);
      networks.forEach(FaultInjectingNetwork::onFaultsChanged);
      EventLoop loop = shardLoop;
      if (faults.shardLoopBlocked() && loop != null) {
        loop.execute(this::blockLoop);
      }
      LoggerFactory.getLogger(FaultInjectingNode.class).info("Injected {}", faults);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
