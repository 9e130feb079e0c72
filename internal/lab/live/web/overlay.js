// The picture of the network: each shard's relays on an ellipse, and the builders in the middle.

import { byID, html, svg, tickColour, TICK_COLOURS } from "./draw.js";

const CENTRE = { x: 320, y: 210 };

export const shardCount = (nodes) => 1 + Math.max(...nodes.map((n) => n.shard));

// around returns the i'th of n spots on an ellipse.
function around({ x, y, rx, ry }, i, n, start) {
  const angle = start + (2 * Math.PI * i) / n;
  return n > 1 ? { x: x + rx * Math.cos(angle), y: y + ry * Math.sin(angle) } : { x, y };
}

// ellipses returns one for each shard's relays. Several stand around the builders.
function ellipses(shards) {
  if (shards === 1) return [{ ...CENTRE, rx: 285, ry: 185 }];
  const [rx, ry] = shards === 2 ? [88, 150] : [Math.min(62, 240 / shards), Math.min(44, 170 / shards)];
  const orbit = { ...CENTRE, rx: 295 - rx, ry: 170 - ry };
  return Array.from({ length: shards }, (_, i) => ({ ...around(orbit, i, shards, Math.PI), rx, ry }));
}

function place(nodes, shards) {
  const spots = new Map();
  const ring = (members, ellipse, start) => members.forEach((node, i) => spots.set(node.id, around(ellipse, i, members.length, start)));
  shards.forEach((ellipse, shard) => ring(nodes.filter((n) => n.role === "relay" && n.shard === shard), ellipse, -Math.PI / 2));
  const builders = nodes.filter((n) => n.role === "builder");
  ring(builders, { ...CENTRE, ...(shards.length > 1 ? { rx: 55, ry: 28 } : { rx: 85, ry: 55 }) }, Math.PI);
  if (shards.length === 1 && nodes.length === builders.length + 1) spots.set(0, { x: CENTRE.x, y: CENTRE.y - shards[0].ry }); // not among the builders
  return spots;
}

function createShard({ x, y, rx, ry }, shard, size) {
  return svg("g", { class: "shard" },
    svg("ellipse", { cx: x, cy: y, rx: rx + size + 4, ry: ry + size + 4 }),
    svg("text", { x, y: y - ry - size - 9 }, `shard ${shard}`));
}

// createOverlay draws the nodes once, so that they keep focus and take clicks
// while their links and colours change. It returns the function that updates them.
export function createOverlay(nodes, clicked) {
  const shards = ellipses(shardCount(nodes));
  const spots = place(nodes, shards);
  const size = Math.max(5, Math.min(18, 600 / nodes.length, shards[0].ry / 3));
  const outlines = shards.length > 1 ? shards.map((ellipse, shard) => createShard(ellipse, shard, size)) : [];
  const links = svg("g");
  const shapes = nodes.map((node) => createNode(node, spots.get(node.id), size, clicked));
  byID("overlay").replaceChildren(svg("g", {}, ...outlines, links), ...shapes);

  const swatches = TICK_COLOURS.map(([ticks, colour]) => html("b", { style: `background: ${colour}` }, ticks));
  byID("tick-legend").replaceChildren("Ticks until the item was covered there: ", ...swatches);

  return (nodes, followed) => {
    const reached = followed?.covered_after_ms ?? {};
    links.replaceChildren(...nodes.flatMap((node) => createLinks(node, nodes, spots, reached)));
    nodes.forEach((node, i) => {
      shapes[i].classList.toggle("reached", node.id in reached);
      shapes[i].classList.toggle("origin", node.id === followed?.relay);
      shapes[i].classList.toggle("unready", !node.ready);
      shapes[i].classList.toggle("down", node.down);
      shapes[i].lastChild.textContent = `${node.role} ${node.index} at ${node.url}${node.down ? " is down" : node.why ? ` is not ready: ${node.why}` : ""}`;
      shapes[i].firstChild.style.fill = node.id in reached && !node.down ? tickColour(reached[node.id]) : "";
    });
  };
}

function createNode(node, { x, y }, size, clicked) {
  const shape = node.role === "relay"
    ? svg("circle", { class: "shape", r: size })
    : svg("rect", { class: "shape", x: -size, y: -size, width: 2 * size, height: 2 * size, rx: 4 });
  const group = svg("g", { class: `node ${node.role}`, transform: `translate(${x} ${y})` },
    shape, svg("text", {}, size < 10 ? "" : node.index), svg("title"));
  group.setAttribute("tabindex", 0);
  group.setAttribute("role", "button");
  group.onclick = () => clicked(node.id);
  group.onkeydown = (event) => {
    if (event.key !== "Enter" && event.key !== " ") return;
    event.preventDefault();
    if (!event.repeat) clicked(node.id);
  };
  return group;
}

// Both ends report a link, so the end with the higher ID draws it. That is the builder, if there is one.
function createLinks(node, nodes, spots, reached) {
  return node.peers.filter((peer) => peer < node.id).map((peer) => {
    const [a, b] = [spots.get(node.id), spots.get(peer)];
    const link = svg("line", { class: "link", x1: a.x, y1: a.y, x2: b.x, y2: b.y });
    link.classList.toggle("feed", node.role === "builder" && nodes[peer].role === "relay");
    link.classList.toggle("reached", node.id in reached && peer in reached);
    return link;
  });
}
