// What is pending, and the search for an item or a sender.

import { byID, html } from "./draw.js";

const REFRESH_MS = 1000;
const SHORTEST = 8; // digits
const REMEMBERED = 10000; // about ten minutes of new IDs
const shown = new Set(); // the IDs and senders whose starts the page has shown, oldest first
let nodes = [];
let searches = 0; // so that only the latest is shown, and kept fresh

const nameOf = (id) => `${nodes[id].role} ${nodes[id].index}`;
const row = (cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));
const fate = (story) => (story.state === "included" ? `included at height ${story.height}` : story.state);

// hashLink shows the start of an ID or a sender, and searches for it when clicked.
export function hashLink(hash, digits = SHORTEST) {
  shown.delete(hash);
  if (shown.add(hash).size > REMEMBERED) shown.delete(shown.values().next().value);
  const link = html("a", { href: "#query", title: hash }, html("code", {}, `${hash.slice(0, digits)}…`));
  link.onclick = (event) => {
    event.preventDefault();
    byID("query").value = hash;
    byID("search").scrollIntoView({ block: "nearest" });
    searchAnew(hash);
  };
  return link;
}

export function drawPending({ pending, now_ms, nodes: all }) {
  nodes = all;
  if (byID("pending").matches(":hover, :has(:focus-visible)")) return;
  byID("pending-title").textContent = pending ? `Pending at ${nameOf(pending.builder)}: ${pending.total}` : "Pending: no builder can say just now";
  byID("pending").replaceChildren(...(pending?.items ?? []).map((it) =>
    row([hashLink(it.id), hashLink(it.sender), it.fee, `in ${Math.max(0, Math.round((it.expiry_ms - now_ms) / 1000))} s`])));
}

function describe(story, node) {
  const { item } = story;
  const fields = {
    "State": html("a", { href: `${nodes[node].url}/v1/items/${story.id}` }, `${fate(story)}, says ${nameOf(node)}`),
    "Expiry": new Date(story.expiry_ms).toLocaleTimeString("en-GB"),
    ...(item && {
      "Sender": hashLink(item.sender, 16),
      [item.kind === 1 ? "Recipient" : "Blob root"]: html("code", {}, item.target),
      "Amount": `${item.amount}, with a fee of ${item.fee}`,
      "Nonce": item.nonce,
      "Payload": html("code", {}, `${item.payload.length / 2} B ${item.payload}`),
    }),
  };
  return [html("dl", {}, ...Object.entries(fields).flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]))];
}

const list = (stories) => [
  html("p", {}, "This sender's latest:"),
  html("table", {}, ...stories.map((story) => row([hashLink(story.id, 16), fate(story)]))),
];

// search shows what the nodes know, and asks again until it has found a final story.
async function search(query, turn) {
  if (turn !== searches) return;
  const response = await fetch(`search?q=${encodeURIComponent(query)}`).catch(() => new Response("The devnet does not answer.", { status: 503 }));
  const answer = await (response.ok ? response.json() : response.text());
  if (turn !== searches) return;
  if (response.status !== 400 && !answer.stories?.[0].final) setTimeout(search, REFRESH_MS, query, turn);
  if (!response.ok) return byID("found").replaceChildren(html("p", { class: "note" }, answer));
  const [story] = answer.stories;
  byID("found").replaceChildren(...(story.id === query ? describe(story, answer.node) : list(answer.stories)));
}

function searchAnew(query) {
  byID("found").replaceChildren(html("p", { class: "note" }, "Searching…"));
  search(query, ++searches);
}

// whole completes a start that the page has shown. Nodes look up only whole IDs.
function whole(query) {
  const start = query.replace(/(…|\.\.\.)$/, "");
  return (start.length >= SHORTEST && [...shown].findLast((hash) => hash.startsWith(start))) || start;
}

byID("search").onsubmit = (event) => {
  event.preventDefault();
  searchAnew(whole(byID("query").value.trim().toLowerCase()));
};
