// Polls the devnet's state and redraws the page from it.

import { byID, html, TICK_MS } from "./draw.js";
import { drawBytes, drawSpread, drawWaits } from "./charts.js";
import { drawPending, hashLink } from "./items.js";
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
  const sorted = waits.filter((w) => !w.excused).map((w) => w.ms).sort((a, b) => a - b);
  const figures = {
    "Nodes ready": `${nodes.filter((n) => n.ready).length} of ${nodes.length}`,
    "Items covered": rates.length ? `${count(rates.at(-1).items_per_s)}/s` : "–",
    "Median wait": sorted.length ? ticks(sorted[sorted.length >> 1]) : "–",
    "Worst in the last minute": sorted.length ? ticks(sorted.at(-1)) : "–",
  };
  drawFigures("figures", figures);
}

function drawFigures(id, figures) {
  byID(id).replaceChildren(
    ...Object.entries(figures).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
}

function drawFates({ fates: { accepted, arrived, expired }, chain }) {
  drawFigures("fates", {
    "Accepted": count(accepted),
    [chain ? "Included" : "Covered"]: count(arrived),
    "On their way": count(accepted - arrived - expired),
    "Expired": count(expired),
  });
}

// missing tells of the processes without which the chain stands. The nodes take some seconds to say so themselves.
function missing(nodes) {
  const [builders, relays] = ["builder", "relay"].map((role) => ({ up: ofRole(nodes, role).filter((n) => !n.down).length, all: ofRole(nodes, role).length }));
  if (3 * builders.up <= 2 * builders.all) return `The chain needs over two thirds of the builders, and ${builders.up} of ${builders.all} run. Items wait for it until they expire.`;
  if (100 * relays.up <= 55 * relays.all) return `A batch is final only once over 55% of the relays have witnessed it, and ${relays.up} of ${relays.all} run.`;
  return "";
}

function drawHalt({ chain, halt, nodes }) {
  const text = chain ? `${halt && `Nothing becomes final: ${halt}.`} ${missing(nodes)}`.trim() : "";
  Object.assign(byID("halted"), { hidden: !text, textContent: text });
}

function drawDown({ nodes }) {
  byID("down").replaceChildren(...nodes.filter((n) => n.down).map((node) => {
    const button = html("button", { type: "button", class: "small" }, `Restart ${node.role} ${node.index}`);
    button.onclick = () => post(`start?node=${node.id}`);
    return button;
  }));
}

function drawStory({ nodes, followed, chain }) {
  const { accepted_after_ms: accepted, story } = followed ?? {};
  const included = story?.state === "included";
  byID("item").classList.toggle("failed", Boolean(followed?.error) && !included);
  if (!followed) {
    byID("item").textContent = "Submit an item to follow it through the network.";
  } else if (followed.error && story?.final) {
    byID("item").replaceChildren(`Relay ${followed.relay} did not confirm item `, hashLink(followed.id, 16), included ? " in time, and it was included all the same." : ", and it has expired.");
  } else if (followed.error && !followed.refused) {
    byID("item").replaceChildren(`Relay ${followed.relay} did not confirm item `, hashLink(followed.id, 16), `, which may be included all the same: ${followed.error}`);
  } else if (followed.error) {
    byID("item").textContent = `Relay ${followed.relay} did not accept the item: ${followed.error}`;
  } else {
    byID("item").replaceChildren("Item ", hashLink(followed.id, 16), ` was signed, proven and sent to relay ${followed.relay}.`);
  }

  const reach = (role) => {
    const members = ofRole(carriers({ nodes, followed }), role);
    const times = members.map((n) => followed?.covered_after_ms[n.id]).filter((ms) => ms !== undefined);
    const done = times.length === members.length;
    if (done) return [true, `after ${ticks(Math.max(...times))}`];
    if (included) return [role === "builder", `its batch came before the page saw it at ${members.length - times.length} of ${members.length}`];
    return [false, `${times.length} of ${members.length}`];
  };
  const pending = story?.state === "expired" ? "no, it expired" : chain ? (story?.state === "undecided" ? "not known yet" : "not yet") : "no chain is running";
  const steps = {
    "Accepted": [included || (Boolean(story) && !followed.error), followed?.error ? (followed.refused ? "no" : included ? "but not confirmed in time" : "not confirmed") : story ? `on disk after ${accepted} ms` : "not yet"],
    [shardCount(nodes) > 1 ? "All over its shard" : "At every relay"]: reach("relay"),
    "At every builder": reach("builder"),
    "Included": [included, included ? `at height ${story.height}` : pending],
  };
  byID("steps").replaceChildren(...Object.entries(steps).map(([name, [done, detail]]) =>
    html("li", { class: done ? "done" : "" }, html("b", {}, name), detail)));
}

const server = ({ nodes }) => ofRole(nodes, "builder").find((n) => n.ready)?.url;

function drawBatches({ batches, nodes }) {
  const url = server({ nodes });
  byID("batches").replaceChildren(...batches.toReversed().map((b) => html("tr", {},
    ...[b.height, new Date(b.time_ms).toLocaleTimeString("en-GB"), count(b.items), b.final ? "final" : `builder ${b.builder}`,
      url ? html("a", { href: `${url}/v1/batches/${b.height}` }, "file") : ""].map((cell) => html("td", {}, cell)))));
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
  drawHeader, drawHalt, drawWaits, drawBytes, drawFates, drawPending,
  whenChanged((s) => s.nodes.map((n) => n.down), drawDown),
  whenChanged((s) => [s.batches, server(s)], drawBatches),
  whenChanged((s) => s.followed, (s) => { drawStory(s); drawSpread(carriers(s), s.followed); }),
];

async function post(path) {
  const response = await fetch(path, { method: "POST" }).catch(() => new Response()); // the banner says that it is gone
  byID("refusal").textContent = await response.text();
}

let latest, updateOverlay;

function clicked(id) {
  const node = latest.nodes[id];
  if (byID("mode").elements.mode.value === "power") post(`${node.down ? "start" : "kill"}?node=${id}`);
  else if (node.role === "relay") post(`follow?relay=${id}`);
}

byID("submit").onclick = () => {
  const ready = ofRole(latest?.nodes ?? [], "relay").filter((n) => n.ready);
  post(`follow?relay=${ready[Math.floor(Math.random() * ready.length)]?.id ?? 0}`);
};

function draw(state) {
  if (latest && latest.network !== state.network) return location.reload(); // another devnet has this address now
  latest = state;
  updateOverlay ??= createOverlay(state.nodes, clicked);
  updateOverlay(state.nodes, state.followed);
  for (const part of parts) part(state);
}

for (;;) {
  const state = await fetch("state").then((response) => response.json()).catch(() => null);
  byID("offline").hidden = state !== null;
  if (state?.surveyed) draw(state);
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
