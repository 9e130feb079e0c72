// Signs an item in a page, has it proven, submits it, follows its story, and reads it back from a builder.
// api.d.ts is generated from the OpenAPI document: see README.md.
import type { components } from "./api.js";
import { itemsOf, sender, sign, type Named, type Payment } from "./key.js";

type Story = components["schemas"]["Story"];
type Stories = components["schemas"]["Stories"];
type Fate = components["schemas"]["Fate"];
type Status = components["schemas"]["Status"];
type Problem = components["schemas"]["Problem"];

const attempts = 10;
/** Only with one of these does a relay say that it did not take an item. Any other answer, from anyone, leaves that open. */
const notAccepted: Problem["code"][] = [
  "truncated", "oversized", "malformed", "bad_request", "not_found", "wrong_role", "method_not_allowed",
  "bad_proof", "wrong_network", "expired", "expires_too_soon", "expires_too_late", "declined", "out_of_order", "order_broken",
  "over_rating", "fee_too_low", "over_quota", "no_credit", "relay_busy", "prover_busy", "pool_full", "checker_failing", "not_ready", "upload_too_slow",
];

/** A node's own error. A gateway's is a plain Error, whatever its JSON says. */
class Refusal extends Error {
  constructor(readonly problem: Problem) {
    super(`${problem.code}: ${problem.detail}`);
  }
}

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** An item, with how many clicks are still sending it, and how many of its submissions a relay may have taken. */
type Signed = { fee: bigint; proven: Promise<Blob>; senders: number; taken: number };

/** Returns a node's answer. It asks again, when the node says to, for as long as a problem may pass. */
async function call<Answer>(url: URL, request?: RequestInit, passing = [429, 503], signed = { taken: 0 }): Promise<Answer> {
  for (let attempt = 1; ; attempt++) {
    signed.taken++;
    const response = await fetch(url, request);
    if (response.ok) return response.json();
    const problem: Problem = await response.json();
    if (problem?.type !== `urn:tidewater:problem:${problem?.code}`) throw new Error(`${url.host} answered ${response.status}, and not as a node does`);
    if (notAccepted.includes(problem.code)) signed.taken--;
    if (problem.code === "expired") signed.taken = 0; // it has ended, at every relay
    if (problem.code === "unconfirmed" || !passing.includes(problem.status) || attempt === attempts) throw new Refusal(problem);
    await pause(problem.retry_after_ms ?? 500);
  }
}

/** Submits an item or a bundle. Of items that the relay has only logged it asks by ID, which spares the upload. */
async function submit(relay: string, ack: string, body: Blob, ids: string[], signed: Signed): Promise<void> {
  const items = ids.length;
  const path = items === 1 ? `/v1/items?ack=${ack}` : `/v1/bundles?ack=${ack}&items=${items}`;
  const request = { method: "POST", headers: { "Content-Type": "application/octet-stream" }, body };
  try {
    const answer = await call<Story & Stories>(new URL(path, relay), request, undefined, signed);
    const stories = items === 1 ? [answer] : answer?.items;
    if (ids.some((id, i) => stories?.[i]?.id !== id)) throw new Error("the answer is no story of this item, so it is not a relay's");
  } catch (error) {
    if (!(error instanceof Refusal && error.problem.code === "unconfirmed")) throw error;
    for (const id of ids) if (!(await becomesReplicated(relay, id))) throw error;
  }
}

async function becomesReplicated(relay: string, id: string): Promise<boolean> {
  for (let attempt = 0; attempt < attempts; attempt++) {
    await pause(500);
    if ((await call<Story>(new URL(`/v1/items/${id}`, relay))).replicated) return true;
  }
  return false;
}

/** Reports each change to an item's story, and returns the final one. */
function follow(relay: string, item: Named, changed: (story: Story) => void): Promise<Story> {
  return new Promise((resolve) => {
    const events = new EventSource(new URL(`/v1/items/${item.id}/stream`, relay));
    events.addEventListener("story", (event) => {
      const story: Story = JSON.parse(event.data);
      changed(story);
      if (story.final) {
        events.close(); // or the browser would connect again
        resolve(story);
      }
    });
    events.onerror = () => {
      if (events.readyState === EventSource.CLOSED) resolve(fateOf(relay, item).then((story) => (changed(story), story))); // its relay is gone, or never got it
    };
  });
}

/** Asks until an item's fate is final. Any node can tell that, whichever relay took the item, or if none did. */
async function fateOf(relay: string, item: Named): Promise<Story> {
  const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ items: [item] }) };
  for (; ; await pause(500)) {
    const [fate] = (await call<{ items: Fate[] }>(new URL("/v1/fates", relay), request)).items;
    if (fate.id !== item.id || fate.state === "pruned") throw new Error(`this node can't tell what became of item ${item.id}`);
    if (fate.state === "included") return { ...item, state: "included", final: true, height: fate.height };
    if (fate.state === "never") return { ...item, state: "expired", final: true };
  }
}

/** Returns the body of a submission. The prover sees no secret, and can prove only what was signed. */
async function prove(prover: string, signed: Blob, items: number): Promise<Blob> {
  const response = await fetch(new URL(items === 1 ? "/prove" : "/bundle", prover), { method: "POST", body: signed });
  if (!response.ok) throw new Error(`the prover says: ${await response.text()}`);
  return response.blob();
}

/** What has been signed and has not ended, by payment. To sign it again could pay twice: it may be at the prover, or at a relay that gave no answer. */
const unsettled = new Map<string, Signed>();

async function send(relay: string, builder: string, prover: string, ack: string, payment: Payment): Promise<void> {
  // A real wallet would have the network's ID built in, so that no relay could get its signature for another.
  const signAndProve = async () => prove(prover, sign((await call<Status>(new URL("/v1/status", relay))).network, payment), payment.targets.length);
  // This comes before any await. A click that waited even for the relay's status could find the payment ended, and sign another.
  const which = `${payment.targets} ${payment.amount}`;
  const signed = unsettled.get(which) ?? { fee: payment.fee, proven: signAndProve(), senders: 0, taken: 0 };
  unsettled.set(which, signed);
  if (signed.fee !== payment.fee) throw new Error(`this payment has been sent with a fee of ${signed.fee}; send it with that fee again, to learn how it ends`);
  const forget = () => unsettled.get(which) === signed && unsettled.delete(which);
  signed.senders++;
  const accept = async (body: Blob) => {
    const items = await itemsOf(body, payment.targets.length);
    const ids = items.map((item) => item.id);
    try {
      await submit(relay, ack, body, ids, signed);
      say(`The relay has item ${ids.join(" and item ")} on its disk${ack === "logged" ? "" : ", and so have over a third of the builders"}.`);
    } catch (error) {
      if (!(error instanceof Refusal && error.problem.code === "expires_too_soon" && signed.taken > 0)) throw error;
      say("It is too late to send it again, but an earlier copy may be included.");
    }
    return items;
  };
  const items = await signed.proven.then(accept).finally(() => --signed.senders === 0 && signed.taken === 0 && forget());

  const endings = [];
  for (const item of items) endings.push(await follow(relay, item, (story) => say(`${items.length === 1 ? "It" : item.id} is ${story.state}${story.final ? ", and that is final" : ""}.`)));
  // With no chain, every story ends so.
  if (endings.some((ending) => ending.state === "undecided")) return say("A builder may have sealed it: look in their batches. This page won't sign that payment again until it is reloaded.");
  forget();
  for (const ending of endings) if (ending.state === "included") await describe(builder, ending);
}

async function describe(builder: string, ending: Story): Promise<void> {
  try {
    // This builder may be a moment behind the relay.
    const { item } = await call<Story>(new URL(`/v1/items/${ending.id}`, builder), undefined, [404, 429, 503]);
    if (item) say(`Batch ${ending.height} has it. It is from ${item.sender}. With its fee, it costs ${BigInt(item.amount) + BigInt(item.fee)}.`);
  } catch {
    say(`It is paid, in batch ${ending.height}, so don't send it again. The builder gave no details.`);
  }
}

function say(text: string): void {
  document.querySelector("ol")!.append(Object.assign(document.createElement("li"), { textContent: text }));
}

document.querySelector("#sender")!.textContent = sender;
const form = document.querySelector("form")!;
form.addEventListener("submit", (event) => {
  event.preventDefault();
  const { relay, builder, prover, ack, target, amount, fee } = Object.fromEntries(new FormData(form)) as Record<string, string>;
  send(relay, builder, prover, ack, { targets: target.split(" "), amount: BigInt(amount), fee: BigInt(fee) }).catch((error) => {
    say(`Failed: ${error}`);
    if (unsettled.size) say("It may be included all the same. Until this page says how it ended, sending it again is safe: that sends the same item.");
  });
});
