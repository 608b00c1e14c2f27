/** Stands in for an encryption that authenticates its envelope's metadata. */
export const strictCodec = {
  encode: async (payloads) =>
    payloads.map(({ metadata, data }) => ({
      metadata: { encoding: Buffer.from("binary/strict") },
      data: Buffer.from(
        JSON.stringify([metadata.encoding, data ?? []].map((bytes) => Buffer.from(bytes).toString())),
      ),
    })),
  decode: async (payloads) =>
    payloads.map(({ metadata, data }) => {
      if (Object.keys(metadata).join() !== "encoding") {
        throw new Error(`the envelope has the metadata ${Object.keys(metadata)}, expected only encoding`);
      }
      const [encoding, innerData] = JSON.parse(Buffer.from(data)).map((text) => Buffer.from(text));
      return { metadata: { encoding }, data: innerData };
    }),
};
