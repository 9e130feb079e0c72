// Polls the devnet's state and redraws the page from it.

import { byID, html, TICK_MS } from "./draw.js";
import { drawBytes, drawSpread, drawWaits } from "./charts.js";
import { createOverlay, shardCount } from "./overlay.js";

const POLL_MS = 200;

const count = (n) => Math.round(n).toLocaleString("en");
const ticks = (ms) => `${(ms / TICK_MS).toFixed(1)} ticks`;
const ofRole = (nodes, role) => nodes.filter((n) => n.role === role);

// carriers lists the nodes that an item should reach: its own shard's relays, and every builder.
const carriers = ({ nodes, followed }) =>
  nodes.filter((n) => n.role === "builder" || !followed || n.shard === nodes[followed.relay].shard);

function drawHeader({ nodes, prover, rates, waits }) {
  const shards = shardCount(nodes) > 1 ? ` in ${shardCount(nodes)} shards,` : "";
  byID("about").textContent =
    `${ofRole(nodes, "relay").length} relays${shards} and ${ofRole(nodes, "builder").length} builders · ` +
    `${TICK_MS} ms ticks · stand-in prover, profile “${prover}”`;
  const sorted = waits.map((w) => w.ms).sort((a, b) => a - b);
  const figures = {
    "Nodes ready": `${nodes.filter((n) => n.ready).length} of ${nodes.length}`,
    "Items covered": rates.length ? `${count(rates.at(-1).items_per_s)}/s` : "–",
    "Median wait": sorted.length ? ticks(sorted[sorted.length >> 1]) : "–",
    "Worst in the last minute": sorted.length ? ticks(sorted.at(-1)) : "–",
  };
  byID("figures").replaceChildren(
    ...Object.entries(figures).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
}

function drawStory({ nodes, followed, chain }) {
  byID("item").classList.toggle("failed", Boolean(followed?.error));
  if (!followed) {
    byID("item").textContent = "Submit an item to follow it through the network.";
  } else if (followed.error) {
    byID("item").textContent = `Relay ${followed.relay} did not accept the item: ${followed.error}`;
  } else {
    const link = html("a", { href: `${nodes[followed.relay].url}/v1/items/${followed.id}` }, html("code", {}, `${followed.id.slice(0, 16)}…`));
    byID("item").replaceChildren("Item ", link, ` was signed, proven and sent to relay ${followed.relay}.`);
  }

  const reach = (role) => {
    const members = ofRole(carriers({ nodes, followed }), role);
    const times = members.map((n) => followed?.covered_after_ms[n.id]).filter((ms) => ms !== undefined);
    const done = times.length === members.length;
    return [done, done ? `after ${ticks(Math.max(...times))}` : `${times.length} of ${members.length}`];
  };
  const { accepted_after_ms: accepted, story } = followed ?? {};
  const pending = story?.state === "expired" ? "no, it expired" : chain ? "not yet" : "no chain is running";
  const steps = {
    "Accepted": [Boolean(story), story ? `on disk after ${accepted} ms` : "not yet"],
    [shardCount(nodes) > 1 ? "All over its shard" : "At every relay"]: reach("relay"),
    "At every builder": reach("builder"),
    "Included": [story?.state === "included", story?.state === "included" ? `at height ${story.height}` : pending],
  };
  byID("steps").replaceChildren(...Object.entries(steps).map(([name, [done, detail]]) =>
    html("li", { class: done ? "done" : "" }, html("b", {}, name), detail)));
}

function drawBatches({ batches }) {
  byID("batches").replaceChildren(...batches.toReversed().map((b) => html("tr", {},
    ...[b.height, new Date(b.time_ms).toLocaleTimeString("en-GB"), count(b.items), b.final ? "final" : `builder ${b.builder}`,
      html("a", { href: b.url }, "file")].map((cell) => html("td", {}, cell)))));
}

// whenChanged skips redrawing parts that hold links, which can't be clicked while they are being replaced.
function whenChanged(select, draw) {
  let last;
  return (state) => {
    const now = JSON.stringify(select(state));
    if (now !== last) draw(state);
    last = now;
  };
}

const parts = [
  drawHeader, drawWaits, drawBytes,
  whenChanged((s) => s.batches, drawBatches),
  whenChanged((s) => s.followed, (s) => { drawStory(s); drawSpread(carriers(s), s.followed); }),
];
const submitAt = (relay) => fetch(`follow?relay=${relay}`, { method: "POST" });
let updateOverlay;

function draw(state) {
  updateOverlay ??= createOverlay(state.nodes, submitAt);
  updateOverlay(state.nodes, state.followed);
  byID("submit").onclick = () => submitAt(Math.floor(Math.random() * ofRole(state.nodes, "relay").length));
  for (const part of parts) part(state);
}

for (;;) {
  const state = await fetch("state").then((response) => response.json()).catch(() => null);
  byID("offline").hidden = state !== null;
  if (state) draw(state);
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
