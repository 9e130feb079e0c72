// Signs an item in a page, has it proven, submits it, follows its story, and reads it back from a builder.
// api.d.ts is generated from the OpenAPI document: see README.md.
import type { components } from "./api.js";
import * as books from "./books.js";
import { draft, idOf, sender, sign, targetOf, type Payment } from "./key.js";
import { addButton, addLine, advise, showingWork, withdrawAdvice } from "./lines.js";

type Story = components["schemas"]["Story"];
type Stories = components["schemas"]["Stories"];
type Fate = components["schemas"]["Fate"];
type Status = components["schemas"]["Status"];
type Problem = components["schemas"]["Problem"];
type Halt = components["schemas"]["Halt"];

const attempts = 10;
/** A node that says nothing for this long may be paused or cut off. */
const silenceMs = 10_000;
/**
 * With one of these a relay says that no relay would take these bytes. Any other refusal is only that relay's own.
 * A browser silently repeats a request whose connection breaks, so behind a balancer another relay may have the item.
 */
const notAccepted: Problem["code"][] = ["truncated", "malformed", "bad_request", "not_found", "wrong_role", "method_not_allowed", "bad_proof", "wrong_network"];

/** In such a halt no other relay would do better. */
const everywhere = (halt?: Halt) => halt?.waits_for === "builders" || halt?.waits_for === "votes";
const noticeOf = (halt: Halt) =>
  `The chain has stood for ${Math.round(halt.for_ms / 1000)} s: ${halt.detail}.${everywhere(halt) ? " Another relay would not help." : halt.waits_for === "contact" ? " Try another relay." : ""}`;

/** A node's own error. A gateway's is a plain Error, whatever its JSON says. */
class Refusal extends Error {
  constructor(readonly problem: Problem) {
    super(`${problem.code}: ${problem.detail}${problem.halt ? `. ${noticeOf(problem.halt)}` : ""}`);
  }
}

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** A payment, with how many clicks are still sending it, and how many of its submissions a relay may have taken. */
type Signed = { fee: bigint; entry: books.Entry | null; proven?: Promise<Blob>; senders: number; taken: number; pursued?: boolean };
type Ending = Pick<Story, "state" | "final" | "height">;
type Nodes = { relay: string; builder: string; prover: string };
type Say = (text: string) => void;

/** Returns a node's answer. It asks again, when the node says to, for as long as a problem may pass. */
async function call<Answer>(url: URL, request?: RequestInit, passing = [429, 503], signed = { taken: 0 }): Promise<Answer> {
  for (let attempt = 1; ; attempt++) {
    signed.taken++;
    const response = await fetch(url, { ...request, signal: AbortSignal.timeout(silenceMs) });
    if (response.ok) return response.json();
    const problem: Problem = await response.json();
    if (problem?.type !== `urn:tidewater:problem:${problem?.code}`) throw new Error(`${url.host} answered ${response.status}, and not as a node does`);
    if (notAccepted.includes(problem.code)) signed.taken--;
    if (problem.code === "unconfirmed" || !passing.includes(problem.status) || attempt === attempts) throw new Refusal(problem);
    await pause(problem.retry_after_ms ?? 500);
  }
}

/** Submits an item or a bundle. Of items that the relay has only logged it asks by ID, which spares the upload. */
async function submit(relay: string, ack: string, body: Blob, ids: string[], signed: Signed, say: Say): Promise<void> {
  const items = ids.length;
  const path = items === 1 ? `/v1/items?ack=${ack}` : `/v1/bundles?ack=${ack}&items=${items}`;
  const request = { method: "POST", headers: { "Content-Type": "application/octet-stream" }, body };
  try {
    const answer = await call<Story & Stories>(new URL(path, relay), request, undefined, signed);
    const stories = items === 1 ? [answer] : answer?.items;
    if (ids.some((id, i) => stories?.[i]?.id !== id)) throw new Error("the answer is no story of this item, so it is not a relay's");
    if (answer.halt) say(noticeOf(answer.halt));
  } catch (error) {
    if (!(error instanceof Refusal && error.problem.code === "unconfirmed")) throw error;
    for (const id of ids) if (!(await becomesReplicated(relay, id, say))) throw error;
  }
}

/** While the chain stands everywhere, it waits for as long as the item lives. */
async function becomesReplicated(relay: string, id: string, say: Say): Promise<boolean> {
  for (let attempt = 0, told = false; attempt < attempts; attempt++) {
    await pause(told ? 2000 : 500);
    const { replicated, state, halt, expiry_ms } = await call<Story>(new URL(`/v1/items/${id}`, relay));
    if (replicated || state === "included") return true;
    if (halt && !told) say(noticeOf(halt));
    told ||= halt !== undefined;
    if (everywhere(halt) && state !== "lost" && Date.now() < expiry_ms) attempt = 0;
  }
  return false;
}

/** Reports each change to an item's story, and returns the final one. Once its relay fails or falls silent, it also asks for the item's fate. */
function follow({ relay, builder }: Nodes, item: string, changed: (story: Ending) => void): Promise<Ending> {
  const events = new EventSource(new URL(`/v1/items/${idOf(item)}/stream`, relay));
  const ended = new AbortController();
  return new Promise<Ending>((resolve, reject) => {
    const hear = (story: Ending) => {
      if (!ended.signal.aborted) changed(story);
      if (story.final) resolve(story);
    };
    events.addEventListener("story", (event) => hear(JSON.parse(event.data)));
    const failed = new Promise((resolve) => events.addEventListener("error", resolve));
    void Promise.race([failed, pause(silenceMs)]).then(async () => {
      for (; !ended.signal.aborted; await pause(500)) {
        const fates = await Promise.all([relay, builder].map((node) => fateOf(node, item, hear)));
        if (events.readyState === EventSource.CLOSED && !fates.includes("later")) reject(new Error(`these nodes can't tell what became of item ${idOf(item)}`));
      }
    });
  }).finally(() => {
    ended.abort();
    events.close(); // or the browser would connect again
  });
}

/** Any node can tell an item's fate, whichever relay took it, or if none did. Given the item itself, a node of another network says nothing. */
async function fateOf(node: string, item: string, hear: (ending: Ending) => void): Promise<"told" | "later" | "never told"> {
  const body = JSON.stringify({ items: [{ body: item }] });
  const request = { method: "POST", headers: { "Content-Type": "application/json" }, body };
  try {
    const [fate] = (await call<{ items: Fate[] }>(new URL("/v1/fates", node), request, [])).items;
    if (fate.id !== idOf(item) || fate.state === "pruned") return "never told";
    if (!fate.final) return "later";
    hear({ state: fate.state === "included" ? "included" : "expired", final: true, height: fate.height });
    return "told";
  } catch (error) {
    return error instanceof Refusal && [400, 404].includes(error.problem.status) ? "never told" : "later";
  }
}

/** Returns the body of a submission. The prover sees no secret, and can prove only what was signed. */
async function prove(prover: string, signed: Blob, items: number): Promise<Blob> {
  const response = await fetch(new URL(items === 1 ? "/prove" : "/bundle", prover), { method: "POST", body: signed, signal: AbortSignal.timeout(silenceMs + 1000 * items) });
  if (!response.ok) throw new Error(`the prover says: ${await response.text()}`);
  return response.blob();
}

/** What this page is sending, by payment. To sign it again could pay twice: it may be at the prover, or at a relay that gave no answer. */
const unsettled = new Map<string, Signed>();

const whichOf = ({ targets, amount }: Payment) => books.plain(`${targets} ${amount}`);
const nameOf = ({ targets, amount }: Payment) => `${amount} to ${targets.map((target) => `${target.slice(0, 8)}…${target.slice(-4)}`).join(" and ")}`;

/** Call this before saying that a resend is safe. Another page may end the payment and strike it from the books, and this page must then still send the same items. */
function adopt(which: string, struckOut?: books.Entry): void {
  const waiting = unsettled.get(which);
  const entry = !waiting?.entry && (books.reopen(which) ?? struckOut);
  if (entry) unsettled.set(which, Object.assign(waiting ?? { senders: 0 }, { fee: BigInt(entry.fee), entry, proven: undefined, taken: 1 }));
}

// A click that has yet to sign takes up what another page signs meanwhile, however soon that ends.
books.watch((which, entry) => {
  if (unsettled.has(which)) adopt(which, entry);
  if (entry.paidIn !== undefined) withdrawAdvice(entry);
});

/** This comes before any await. A click that waited even for the relay's status could find the payment ended, and sign another. */
function takeUp(payment: Payment): Signed {
  const which = whichOf(payment);
  adopt(which);
  if (!unsettled.has(which)) unsettled.set(which, { fee: payment.fee, entry: null, senders: 0, taken: 0 });
  return unsettled.get(which)!;
}

async function signAndProve({ relay, prover }: Nodes, payment: Payment, signed: Signed): Promise<Blob> {
  if (!signed.entry) {
    // A real wallet would have the network's ID built in, so that no relay could get its signature for another.
    const { network } = await call<Status>(new URL("/v1/status", relay));
    if (!signed.entry && books.recall(network, whichOf(payment), payment.repeats)) throw new Error("an equal payment was made");
    const entry = !signed.entry && !books.find(whichOf(payment)) && { name: nameOf(payment), fee: `${payment.fee}`, items: draft(network, payment) };
    if (!entry || !(await books.begin(whichOf(payment), entry))) throw new Error("another page has just signed this payment");
    signed.entry = entry;
  }
  await books.secure(whichOf(payment));
  return prove(prover, sign(signed.entry.items), signed.entry.items.length);
}

async function send(nodes: Nodes, ack: string, payment: Payment, signed: Signed, say: Say): Promise<void> {
  const which = whichOf(payment);
  if (signed.fee !== payment.fee) throw new Error(`this payment has been sent with a fee of ${signed.fee}; send it with that fee again, to learn how it ends`);
  let items: string[] = [];
  try {
    signed.senders++;
    signed.proven ??= signAndProve(nodes, payment, signed).catch((error) => ((signed.proven = undefined), Promise.reject(error)));
    const body = await signed.proven;
    items = signed.entry!.items;
    await submit(nodes.relay, ack, body, items.map(idOf), signed, say);
    say(`The relay has item ${items.map(idOf).join(" and item ")} on its disk${ack === "logged" ? "" : ", and so have over a third of the builders"}.`);
  } catch (error) {
    const code = error instanceof Refusal && error.problem.code;
    if (code === "expired" && items.length === 1) offerToBelieve(which, signed); // of a bundle, that may be true of only one item
    if (signed.taken === 0 || !(code === "expires_too_soon" || (code === "expired" && items.length > 1))) throw error;
    say("It is too late to send it again, but an earlier copy may be included.");
  } finally {
    if (signed.entry && unsettled.get(which) === signed && !books.has(which, signed.entry)) signed.taken++; // another page has ended it
    if (--signed.senders === 0 && signed.taken === 0 && !books.find(which)?.reopened) end(which, signed);
  }

  await conclude(nodes.builder, which, signed, (item, changed) => follow(nodes, item, changed), say);
}

/** Awaits the end of each item of a payment, and enters that in the books. */
async function conclude(builder: string, which: string, signed: Signed, endingOf: (item: string, changed: (story: Ending) => void) => Promise<Ending>, say: Say): Promise<void> {
  const items = signed.entry!.items;
  const endings: Ending[] = [];
  for (const item of items) {
    const subject = items.length === 1 ? "It" : `The item for ${targetOf(item)}`;
    const tell = ({ state, final }: Ending) => say(state === "expired" ? `${subject} has expired, says one node.` : `${subject} is ${state}${final ? ", and that is final" : ""}.`);
    let ending = await endingOf(item, tell);
    if (ending.state === "expired") await fateOf(builder, item, (told) => told.state === "included" && tell((ending = told)));
    endings.push(ending);
  }
  // With no chain, every story ends so.
  if (endings.some((ending) => ending.state === "undecided")) return say("A builder may have sealed it: look in their batches. To sign that payment again, reload this page and forget it.");
  const included = endings.find((ending) => ending.state === "included");
  if (included) end(which, signed, included);
  else offerToBelieve(which, signed);
  for (const [i, ending] of endings.entries()) if (ending.state === "included") await describe(builder, idOf(items[i]), ending, say);
}

/** No evidence shows an expiry, and a node may lie. This page asks only two, so it leaves the payment open until the user trusts them. */
function offerToBelieve(which: string, { entry }: Signed): void {
  if (!entry || unsettled.get(which)?.entry?.items[0] !== entry.items[0]) return;
  const line = advise(entry, "If that node lies, it may be paid, so Send still sends the same item. Try other nodes, unless you trust this one.");
  addButton(line, "I trust it: let Send make a new payment", () => strike(which, entry));
}

/** The relay has failed, and may have taken the payment all the same. So this asks the builder, until the payment has ended one way or another. */
async function pursue(builder: string, which: string, signed: Signed, say: Say): Promise<void> {
  const endingOf = async (item: string, changed: (story: Ending) => void): Promise<Ending> => {
    for (let ending: Ending | undefined; unsettled.get(which) === signed; await pause(500)) {
      if ((await fateOf(builder, item, (told) => (ending = told))) === "never told") break;
      if (ending && unsettled.get(which) === signed) return changed(ending), ending;
    }
    throw new Error("the builder has nothing to add");
  };
  if (signed.pursued) return;
  signed.pursued = true;
  await conclude(builder, which, signed, endingOf, say).catch(() => (signed.pursued = false));
}

function end(which: string, signed: Signed, included?: Ending): void {
  if (unsettled.get(which) === signed) unsettled.delete(which);
  if (!signed.entry) return;
  if (included) books.markPaid(which, signed.entry, included.height ?? 0);
  else books.close(which, signed.entry);
  withdrawAdvice(signed.entry);
}

/** On the user's word, the next click for this payment signs a new one. */
function strike(which: string, entry: books.Entry): void {
  if (unsettled.get(which)?.entry?.items[0] === entry.items[0]) unsettled.delete(which);
  books.close(which, entry);
  withdrawAdvice(entry);
}

async function describe(builder: string, id: string, ending: Ending, say: Say): Promise<void> {
  try {
    // This builder may be a moment behind the relay.
    const { item } = await call<Story>(new URL(`/v1/items/${id}`, builder), undefined, [404, 429, 503]);
    if (item) say(`Batch ${ending.height} has it. It is from ${item.sender}. With its fee, it costs ${BigInt(item.amount) + BigInt(item.fee)}.`);
  } catch {
    say(`It is paid, in batch ${ending.height}, so don't send it again. The builder gave no details.`);
  }
}

/** Sends a payment, or sends it again. It signs no equal of one that was made, unless the user asks for just that. */
async function pay(nodes: Nodes, ack: string, payment: Payment): Promise<void> {
  const which = whichOf(payment);
  const say = (text: string) => addLine(nameOf(payment), text);
  const wasPaid = (): boolean => {
    const entry = books.find(which);
    if (entry?.paidIn === undefined) return false;
    const line = say(`You have already paid this, in batch ${entry.paidIn} of network ${books.networkOf(entry)}. No new payment was made.`);
    addButton(line, "Pay the same a second time", () => {
      const now = fields(); // the user may have named other nodes since
      strike(which, entry);
      void pay(now, now.ack, { ...payment, repeats: entry.items[0] });
    });
    return true;
  };
  const earlier = books.find(which);
  if (earlier?.paidIn !== undefined) {
    const status = await call<Status>(new URL("/v1/status", nodes.relay), undefined, []).catch(() => null);
    if (status?.network && status.network !== books.networkOf(earlier)) strike(which, earlier);
  }
  if (wasPaid()) return;
  const signed = takeUp(payment);
  try {
    await showingWork(send(nodes, ack, payment, signed, say));
  } catch (error) {
    say(`Failed: ${error}`);
    if (wasPaid()) return;
    adopt(which);
    const open = unsettled.get(which);
    if (open) say("It may be included all the same. Until this page says how it ended, sending it again is safe: that sends the same item.");
    else if (signed.taken > 0) say("This page has since said how it ended, or been told to forget it. Sending it again would make a new payment.");
    else say(payment.repeats ? "The second payment was not made. The first stands." : "Nothing was paid.");
    if (open?.entry) await pursue(nodes.builder, which, open, say);
  }
}

for (const [which, entry] of books.all()) {
  if (entry.paidIn !== undefined) continue;
  adopt(which);
  const line = advise(entry, `An earlier payment may have been made. Send it again, with its fee of ${entry.fee}, to learn how it ended: that sends the same item.`);
  addButton(line, "Forget it, and risk paying twice", () => strike(which, entry));
}
document.querySelector("#sender")!.textContent = sender;
const form = document.querySelector("form")!;
const fields = () => Object.fromEntries(new FormData(form)) as Nodes & Record<"ack" | "target" | "amount" | "fee", string>;
form.addEventListener("submit", (event) => {
  event.preventDefault();
  const { relay, builder, prover, ack, target, amount, fee } = fields();
  void pay({ relay, builder, prover }, ack, { targets: target.split(" "), amount: BigInt(amount), fee: BigInt(fee) });
});
form.hidden = false; // until now a click would only have reloaded the page
