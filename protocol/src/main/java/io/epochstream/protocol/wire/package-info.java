/** The encoders and decoders of the binary protocol, which docs/wire-protocol.md specifies. */
@InternalApi
package io.epochstream.protocol.wire;

import io.epochstream.protocol.InternalApi;
