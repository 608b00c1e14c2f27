import { createFragment, fetchResponse, getSelectedStreams } from "./api.js";
import { createElement, createNameNodes, setBadge, setRows } from "./dom.js";
import { StreamView } from "./stream-view.js";
import { Subscription } from "./subscription.js";

const POLL_INTERVAL_MS = 2000;
const MAX_LISTED_STREAMS = 50;
/** A prefix that matches little would otherwise scan every stream in the cluster on each poll. */
const MAX_LISTING_PAGES = 64;

const prefixInput = document.querySelector("#prefix");
let subscription;
/** The nodes of the last successful poll. */
let knownNodes = [];

function showSelectedStreams() {
  subscription?.cancel();
  const streams = getSelectedStreams();
  const closeStream = (stream) => (location.hash = createFragment(streams.filter((name) => name !== stream)));
  const views = streams.map((stream) => new StreamView(stream, () => closeStream(stream)));
  document.querySelector("#views").replaceChildren(...views.map((view) => view.element));
  subscription = new Subscription(views);
}

function createNodeBadge({ health, diskState, state, slow }) {
  const conditions = [
    health === "UP" ? state : health,
    ...(slow ? ["slow"] : []),
    ...(diskState === "OK" ? [] : [`disk ${diskState}`]),
  ];
  const badge = createElement("span", { className: "badge" });
  const isHealthy = health === "UP" && conditions.length === 1;
  setBadge(
    badge,
    health === "DOWN" ? "error" : isHealthy ? "ok" : "warning",
    conditions.join(", ").toLowerCase(),
  );
  return badge;
}

function describeHealth(cluster) {
  if (cluster.unavailableShardCount > 0) {
    return ["error", `unavailable shards: ${cluster.unavailableShardCount}`];
  }
  if (cluster.storageFullShardCount > 0) {
    return ["error", `shards out of disk space: ${cluster.storageFullShardCount}`];
  }
  if (!cluster.controller) {
    return ["error", "the controller has no reachable leader"];
  }
  if (cluster.nodes.some((node) => node.health === "UNKNOWN")) {
    return ["warning", "a node does not answer"];
  }
  if (cluster.nodes.some((node) => node.diskState === "FULL")) {
    return ["warning", "a disk is full"];
  }
  if (cluster.underReplicatedShardCount > 0) {
    return ["warning", `under-replicated shards: ${cluster.underReplicatedShardCount}`];
  }
  if (cluster.nodes.some((node) => node.slow)) {
    return ["warning", "a node is slow"];
  }
  return ["ok", cluster.settled ? "healthy" : "healthy, rebalancing"];
}

/** Explains that the page's own node is unreachable, which says nothing about the others. */
function showOutage() {
  const links = knownNodes
    .filter(({ address }) => address !== location.host)
    .map(({ address }) => createElement("a", { href: `//${address}/${location.hash}` }, address));
  document
    .querySelector("#outage")
    .replaceChildren(
      `This page gets its data from ${location.host}, which does not answer. The cluster may still be healthy. The page keeps retrying.`,
      ...links.flatMap((link, index) => [index === 0 ? " Other nodes: " : ", ", link]),
    );
}

async function refreshCluster() {
  const health = document.querySelector("#health");
  const note = document.querySelector("#cluster-note");
  let nodes = [];
  let isReachable = true;
  try {
    const cluster = await (await fetchResponse("v1/cluster")).json();
    nodes = knownNodes = cluster.nodes;
    setBadge(health, ...describeHealth(cluster));
    note.textContent = `Shards: ${cluster.shards.length + 1}, including the controller's`;
  } catch (error) {
    setBadge(health, "warning", "health unknown");
    note.textContent = error.message;
    // A proxy reports an unreachable node with 502 or 504.
    isReachable = ![undefined, 502, 504].includes(error.status);
  }
  if (isReachable) {
    document.querySelector("#outage").replaceChildren();
  } else {
    showOutage();
  }
  setRows(
    document.querySelector("#nodes"),
    nodes.map((node) => [node.id, node.address, node.replicaCount, createNodeBadge(node)]),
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
    .map(({ stream, firstOffset, nextOffset, closed, endReason }) => [
      createElement(
        "a",
        { href: createFragment([stream]), onclick: (event) => followStream(event, stream) },
        ...createNameNodes(stream),
      ),
      nextOffset - firstOffset,
      endReason === "superseded" ? endReason : closed ? "closed" : "open",
    ]);
  setRows(document.querySelector("#streams"), rows);
  document.querySelector("#streams-note").textContent = note;
}

function followStream(event, stream) {
  event.preventDefault();
  location.hash = createFragment([stream, ...getSelectedStreams()]);
  // The stream's view comes first.
  window.scrollTo({ top: 0 });
}

async function startPolling(refreshSection) {
  if (!document.hidden) {
    await refreshSection();
  }
  setTimeout(startPolling, POLL_INTERVAL_MS, refreshSection);
}

document.querySelector("#search").onsubmit = (event) => followStream(event, prefixInput.value);
prefixInput.oninput = refreshStreams;
window.onhashchange = () => {
  showSelectedStreams();
  // The token and its hint depend on the fragment.
  refreshCluster();
  refreshStreams();
};
showSelectedStreams();
startPolling(refreshCluster);
startPolling(refreshStreams);
