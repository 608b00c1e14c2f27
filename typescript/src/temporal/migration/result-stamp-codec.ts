import type { DataConverter, Payload, PayloadCodec } from "@temporalio/common";

const METADATA_KEY = "epochstream-writer";

const stampCodec: PayloadCodec = {
  encode: (payloads) => Promise.resolve(payloads),
  decode: (payloads) => Promise.resolve(payloads.map(removeStamp)),
};

/**
 * Releases 0.2.0 and 0.3.0 added a metadata entry to activity results after all codecs. A replay must remove it
 * before the application's codecs, which may authenticate their metadata.
 */
export function addStampCodec<Options extends { dataConverter?: DataConverter }>(options: Options): Options {
  const codecs = options.dataConverter?.payloadCodecs ?? [];
  const dataConverter = { ...options.dataConverter, payloadCodecs: [...codecs, stampCodec] };
  return codecs.length === 0 ? options : { ...options, dataConverter };
}

function removeStamp(payload: Payload): Payload {
  const { [METADATA_KEY]: stamp, ...metadata } = payload.metadata ?? {};
  return stamp === undefined ? payload : { ...payload, metadata };
}
