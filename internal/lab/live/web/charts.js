// The three plots.

import { byID, marks, plot, svg, tickColour, PROMISED_TICKS, TICK_MS } from "./draw.js";

const SECONDS = [-60, -45, -30, -15, 0];
const ago = (s) => (s === 0 ? "now" : `${-s} s ago`);
const TOP_TICKS = 8;

// drawSpread plots how many nodes had the followed item covered, against time.
export function drawSpread(nodes, followed) {
  const { x, y, add, line } = plot(byID("spread"),
    [0, 1, 2, 3, 4, 5, 6, 7], (t) => ["sent", "1 tick"][t] ?? `${t} ticks`, [0, 25, 50, 75, 100], (p) => `${p}%`);
  line(PROMISED_TICKS, 0, PROMISED_TICKS, 100, "limit");
  add("text", { x: x(PROMISED_TICKS) + 6, y: y(0) - 8, class: "limit" }, "promised");

  const arrivals = nodes
    .filter((node) => node.id in (followed?.covered_after_ms ?? {}))
    .map((node) => ({ node, ms: followed.covered_after_ms[node.id] }))
    .sort((a, b) => a.ms - b.ms)
    .map((a, i) => ({ ...a, cx: x(Math.min(7, a.ms / TICK_MS)), cy: y((100 * (i + 1)) / nodes.length) }));
  add("path", { class: "grid", fill: "none", "stroke-width": 2, d: `M${x(0)} ${y(0)}` + arrivals.map((a) => `H${a.cx}V${a.cy}`).join("") });
  for (const { node, ms, cx, cy } of arrivals) {
    const title = svg("title", {}, `${node.role} ${node.index}, after ${ms} ms`);
    if (node.role === "relay") {
      add("circle", { cx, cy, r: 6, fill: tickColour(ms) }, title);
      continue;
    }
    add("rect", { x: cx - 7, y: cy - 7, width: 14, height: 14, rx: 2, fill: tickColour(ms) }, title);
    if (nodes.length <= 24) add("text", { x: cx + 13, y: cy + 4 }, `builder ${node.index}`);
  }
}

export function drawWaits({ waits, now_ms }) {
  const { x, y, add, line } = plot(byID("wait"), SECONDS, ago, [0, 2, 4, 6, TOP_TICKS], (t) => (t ? `${t} ticks` : "0"));
  line(SECONDS[0], PROMISED_TICKS, 0, PROMISED_TICKS, "limit");
  add("text", { x: x(0), y: y(PROMISED_TICKS) - 5, "text-anchor": "end", class: "limit" }, "promised");
  for (const wait of waits) {
    const ticks = wait.ms / TICK_MS;
    const cx = x(Math.max(SECONDS[0], (wait.at_ms - now_ms) / 1000));
    add("circle", { cx, cy: y(Math.min(ticks, TOP_TICKS)), r: 2.2, class: wait.excused ? "dot excused" : ticks > PROMISED_TICKS ? "dot late" : "dot" });
  }
}

export function drawBytes({ rates, now_ms, proof_bytes }) {
  const series = {
    measured: { name: "Tidewater", mb: (r) => r.relay_in_bytes_per_s / 1e6 },
    computed: { name: "a proof per item", mb: (r) => (r.items_per_s * proof_bytes) / 1e6 },
  };
  const top = Math.max(1, ...rates.flatMap((r) => [series.measured.mb(r), series.computed.mb(r)]));
  const { x, y, add } = plot(byID("bytes"), SECONDS, ago, marks(top * 1.15), (v) => (v ? `${v} MB/s` : "0"));
  const last = rates.at(-1);
  if (!last) return;
  for (const [kind, { name, mb }] of Object.entries(series)) {
    const points = rates.map((r) => `${x(Math.max(SECONDS[0], (r.at_ms - now_ms) / 1000))},${y(mb(r))}`);
    add("polyline", { class: kind, points: points.join(" ") });
    const peak = Math.max(...rates.slice(-25).map(mb)); // of the stretch that the label spans
    add("text", { x: x(0), y: y(peak) - 7, "text-anchor": "end", class: kind }, `${name}: ${mb(last).toFixed(1)}`);
  }
  byID("break-even").textContent = `Below ${Math.round(last.relay_in_bytes_per_s / proof_bytes)} items/s that would be cheaper.`;
}
