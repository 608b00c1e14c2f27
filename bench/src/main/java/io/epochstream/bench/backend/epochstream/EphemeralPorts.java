package io.epochstream.bench.backend.epochstream;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.IntegerUnixChannelOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux tries all even ephemeral ports before any odd one. Beyond 14,000 connections to one server,
 * each connect therefore scans 14,000 ports. A socket with a port range of its own has no such
 * preference.
 */
final class EphemeralPorts {
  private static final Logger LOG = LoggerFactory.getLogger(EphemeralPorts.class);
  private static final IntegerUnixChannelOption IP_LOCAL_PORT_RANGE =
      new IntegerUnixChannelOption("IP_LOCAL_PORT_RANGE", 0, 51);

  /** Ports 1 to 65,535, which the kernel narrows to its configured range. */
  private static final int ALL_PORTS = 0xFFFF_0001;

  private static volatile boolean supported = true;

  private EphemeralPorts() {}

  static void useWholeRange(Channel channel) {
    try {
      if (supported) {
        channel.config().setOption(IP_LOCAL_PORT_RANGE, ALL_PORTS);
      }
    } catch (ChannelException e) {
      supported = false;
      LOG.debug("IP_LOCAL_PORT_RANGE is unavailable", e);
    }
  }
}
