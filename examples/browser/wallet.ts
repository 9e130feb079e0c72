// Submits an item from a page, follows its story, and reads it back from a builder.
// api.d.ts is generated from the OpenAPI document: see README.md.
import type { components } from "./api.js";

type Story = components["schemas"]["Story"];
type Problem = components["schemas"]["Problem"];

const attempts = 10;

/** Returns a node's answer. It asks again, when the node says to, for as long as a problem may pass. */
async function call<Answer>(url: URL, request?: RequestInit, passing = [429, 503]): Promise<Answer> {
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(url, request);
    if (response.ok) return response.json();
    const problem: Problem = await response.json();
    if (!passing.includes(problem.status) || attempt === attempts) throw new Error(`${problem.code}: ${problem.detail}`);
    await new Promise((resolve) => setTimeout(resolve, problem.retry_after_ms ?? 500));
  }
}

/** Reports each change to an item's story, and returns the final one. */
function follow(relay: string, id: string, changed: (story: Story) => void): Promise<Story> {
  return new Promise((resolve, reject) => {
    const events = new EventSource(new URL(`/v1/items/${id}/stream`, relay));
    events.addEventListener("story", (event) => {
      const story: Story = JSON.parse(event.data);
      changed(story);
      if (story.final) {
        events.close(); // or the browser would connect again
        resolve(story);
      }
    });
    events.onerror = () => {
      if (events.readyState === EventSource.CLOSED) reject(new Error("the relay no longer tells this item's story; send it again"));
    };
  });
}

async function send(relay: string, builder: string, submission: Blob): Promise<void> {
  const headers = { "Content-Type": "application/octet-stream" };
  const { id } = await call<Story>(new URL("/v1/items", relay), { method: "POST", headers, body: submission });
  say(`The relay has item ${id} on its disk.`);

  const ending = await follow(relay, id, (story) => say(`It is ${story.state}${story.final ? ", and that is final" : ""}.`));
  if (ending.state !== "included") return;

  // This builder may be a moment behind the relay.
  const { item } = await call<Story>(new URL(`/v1/items/${id}`, builder), undefined, [404, 429, 503]);
  if (item) say(`Batch ${ending.height} has it. With its fee, it costs ${BigInt(item.amount) + BigInt(item.fee)}.`);
}

function say(text: string): void {
  document.querySelector("ol")!.append(Object.assign(document.createElement("li"), { textContent: text }));
}

const form = document.querySelector("form")!;
form.addEventListener("submit", (event) => {
  event.preventDefault();
  const fields = new FormData(form);
  send(fields.get("relay") as string, fields.get("builder") as string, fields.get("submission") as File).catch((error) => say(`Failed: ${error}`));
});
