import { createFragment, fetchResponse, getSelectedStreams } from "./api.js";
import { createElement, setBadge, setRows } from "./dom.js";
import { StreamView } from "./stream-view.js";
import { subscribeViews } from "./subscription.js";

const POLL_INTERVAL_MS = 2000;
const MAX_LISTED_STREAMS = 50;
/** A prefix that matches little would otherwise scan every stream in the cluster on each poll. */
const MAX_LISTING_PAGES = 64;

const prefixInput = document.querySelector("#prefix");
let cancelSubscription;

function showSelectedStreams() {
  cancelSubscription?.();
  const streams = getSelectedStreams();
  const closeStream = (stream) => (location.hash = createFragment(streams.filter((name) => name !== stream)));
  const views = new Map(streams.map((stream) => [stream, new StreamView(stream, () => closeStream(stream))]));
  document.querySelector("#views").replaceChildren(...Array.from(views.values(), (view) => view.element));
  cancelSubscription = views.size > 0 ? subscribeViews(views) : undefined;
}

function describeHealth(cluster) {
  if (cluster.unavailableShardCount > 0) {
    return ["error", `unavailable shards: ${cluster.unavailableShardCount}`];
  }
  if (!cluster.controller) {
    return ["error", "the controller has no reachable leader"];
  }
  if (cluster.underReplicatedShardCount > 0) {
    return ["warning", `under-replicated shards: ${cluster.underReplicatedShardCount}`];
  }
  return ["ok", cluster.settled ? "healthy" : "healthy, rebalancing"];
}

async function refreshCluster() {
  const health = document.querySelector("#health");
  const note = document.querySelector("#cluster-note");
  let nodes = [];
  try {
    const cluster = await (await fetchResponse("v1/cluster")).json();
    nodes = cluster.nodes;
    setBadge(health, ...describeHealth(cluster));
    note.textContent = `Shards: ${cluster.shards.length}, plus one for the controller`;
  } catch (error) {
    setBadge(health, "warning", "health unknown");
    note.textContent = error.message;
  }
  setRows(
    document.querySelector("#nodes"),
    nodes.map((node) => [
      node.id,
      node.address,
      node.replicaCount,
      node.down ? "down" : node.state.toLowerCase(),
    ]),
  );
}

async function listStreams(prefix) {
  const streams = [];
  const query = new URLSearchParams({ prefix });
  for (let pageCount = 0; pageCount < MAX_LISTING_PAGES && streams.length < MAX_LISTED_STREAMS; pageCount++) {
    query.set("limit", MAX_LISTED_STREAMS - streams.length);
    const page = await (await fetchResponse(`v1/streams?${query}`)).json();
    streams.push(...page.streams);
    if (!page.nextCursor) {
      return { streams, note: streams.length === 0 ? "No stream matches." : "" };
    }
    query.set("cursor", page.nextCursor);
  }
  return { streams, note: "The list is partial. Enter a longer prefix or a full name." };
}

async function refreshStreams() {
  const prefix = prefixInput.value;
  const { streams, note } = await listStreams(prefix).catch((error) => ({
    streams: [],
    note: error.message,
  }));
  if (prefix !== prefixInput.value) {
    return;
  }
  const rows = streams
    .sort((left, right) => left.stream.localeCompare(right.stream))
    .map(({ stream, firstOffset, nextOffset, closed }) => [
      createElement(
        "a",
        { href: createFragment([stream]), onclick: (event) => followStream(event, stream) },
        stream,
      ),
      nextOffset - firstOffset,
      closed ? "closed" : "open",
    ]);
  setRows(document.querySelector("#streams"), rows);
  document.querySelector("#streams-note").textContent = note;
}

function followStream(event, stream) {
  event.preventDefault();
  location.hash = createFragment([stream, ...getSelectedStreams()]);
}

async function startPolling(refreshSection) {
  if (!document.hidden) {
    await refreshSection();
  }
  setTimeout(startPolling, POLL_INTERVAL_MS, refreshSection);
}

document.querySelector("#search").onsubmit = (event) => followStream(event, prefixInput.value);
prefixInput.oninput = refreshStreams;
window.onhashchange = showSelectedStreams;
showSelectedStreams();
startPolling(refreshCluster);
startPolling(refreshStreams);
