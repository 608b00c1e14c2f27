package io.epochstream.protocol;

import com.google.common.net.HostAndPort;

/** A node and its advertised address, which serves HTTP, clients and peers. Ids start at 1. */
@InternalApi
public record NodeInfo(int id, HostAndPort address, String machine, String zone) {}
