// Reads a URL with one unchanged npm client. It has the arguments and the output of read_stream.py.
import { stream } from "@durable-streams/client";
import { EventSource as EventSource4 } from "eventsource";
import { EventSource as EventSource5 } from "eventsource-5";
import { createEventSource } from "eventsource-client";

const printMessage = (fields) => console.log(JSON.stringify(fields));
const exitAfterOutput = () => process.stdout.write("", () => process.exit(0));

function handleEvent(name, data) {
  if (name === "records") {
    printMessage({ records: JSON.parse(data).records });
  } else if (name === "start") {
    printMessage({ started: true });
  } else if (name === "end") {
    exitAfterOutput();
  }
}

function reportStatus(status) {
  printMessage({ status });
  exitAfterOutput();
}

function runEventSource(source) {
  // The reconnect timer of version 5 does not keep the process running.
  setInterval(() => {}, 60_000);
  for (const name of ["start", "records", "end"]) {
    source.addEventListener(name, (event) => handleEvent(name, event.data));
  }
  source.onerror = (event) => source.readyState === source.CLOSED && reportStatus(event.code);
}

function runEventSourceClient(url) {
  // This client ignores the status, unless its `fetch` checks it.
  const fetchChecked = async (...request) => {
    const response = await fetch(...request);
    return response.ok ? response : new Promise(() => reportStatus(response.status));
  };
  createEventSource({ url, fetch: fetchChecked, onMessage: ({ event, data }) => handleEvent(event, data) });
}

async function runDurableStreams(url, live) {
  try {
    const response = await stream({ url, live, offset: new URL(url).searchParams.get("offset") ?? "-1" });
    printMessage({ started: true });
    for await (const record of response.jsonStream()) {
      printMessage({ records: [record] });
    }
  } catch (error) {
    console.error(error);
    reportStatus(error.status);
  }
}

const CLIENTS = {
  "eventsource@4": (url) => runEventSource(new EventSource4(url)),
  "eventsource@5": (url) => runEventSource(new EventSource5(url)),
  "eventsource-client": runEventSourceClient,
  "@durable-streams/client/sse": (url) => runDurableStreams(url, "sse"),
  "@durable-streams/client/long-poll": (url) => runDurableStreams(url, "long-poll"),
};

await CLIENTS[process.argv[2]](process.argv[3]);
