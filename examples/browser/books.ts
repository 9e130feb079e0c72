// The payments that have been signed, and have not expired. They outlast the page, since to sign one again could pay twice.
import { save, saveFirst } from "./durable.js";

/** paidIn is the height of a batch that has one of the items. */
export type Entry = { name: string; fee: string; items: string[]; reopened?: boolean; paidIn?: number };

const prefix = "unsettled ";

/** A payment is the same in whatever order its recipients are typed. */
export function plain(which: string): string {
  const [targets, amount] = which.split(" ");
  return `${targets.split(",").sort()} ${amount}`;
}

const whichAt = (key: string): string => plain(key.slice(prefix.length));
const keys = (): string[] => Object.keys(localStorage).filter((key) => key.startsWith(prefix));
const keyOf = (which: string): string => keys().find((key) => whichAt(key) === which) ?? prefix + which;

export function find(which: string): Entry | null {
  return JSON.parse(localStorage.getItem(keyOf(which)) ?? "null");
}

function enter(which: string, entry: Entry): Entry {
  localStorage.setItem(keyOf(which), JSON.stringify(entry));
  return entry;
}

/** Enters a new payment, and reports whether this page was the first to. It throws if the browser has no room, so call it before anything is sent. */
export async function begin(which: string, entry: Entry): Promise<boolean> {
  const first: Entry = JSON.parse(await saveFirst(keyOf(which), JSON.stringify(entry)));
  try {
    if (!find(which)) enter(which, first);
  } finally {
    if (first.items[0] === entry.items[0] && !has(which, entry)) void save(keyOf(which));
  }
  return has(which, entry);
}

/** Returns once no crash can make the browser forget a payment, or the key that signs it. */
export const secure = (which: string): Promise<void> => save(keyOf(which), "seed", "nonce");

/** Takes up what another page has signed. If that page is still open, it can then no longer tell that no relay has the items. */
export function reopen(which: string): Entry | null {
  const entry = find(which);
  if (!entry) return null;
  const reopened = enter(which, { ...entry, reopened: true });
  void save(keyOf(which));
  return reopened;
}

export const has = (which: string, entry: Entry): boolean => find(which)?.items[0] === entry.items[0];

/** An item begins with a byte for its kind, and eight for its network. */
export const networkOf = (entry: Entry): string => entry.items[0].slice(2, 18);

const receiptKey = (network: string, which: string): string => `paid ${network} ${which}`;

/** Another page may have ended this payment too, and begun the next one like it. That one stays. A payment that was made leaves a receipt. */
export function close(which: string, entry: Entry): void {
  if (!has(which, entry)) return;
  const [key, receipt] = [keyOf(which), receiptKey(networkOf(entry), which)];
  const paid = find(which)?.paidIn !== undefined;
  if (paid) localStorage[receipt] = localStorage[key];
  localStorage.removeItem(key);
  void (paid ? save(receipt, key) : save(key));
}

/** Enters again a payment that was made on this network, unless it is the one that the user has chosen to repeat. It reports whether it did. */
export function recall(network: string, which: string, repeated?: string): boolean {
  const receipt: Entry | null = JSON.parse(localStorage.getItem(receiptKey(network, which)) ?? "null");
  if (!receipt || receipt.items[0] === repeated || find(which)) return false;
  markPaid(which, receipt, receipt.paidIn!);
  return true;
}

/** A payment that was made stays in the books, so that only the user's explicit choice makes an equal one. */
export function markPaid(which: string, entry: Entry, paidIn: number): void {
  if (find(which) && !has(which, entry)) return;
  enter(which, { ...entry, paidIn });
  void save(keyOf(which));
}

export function all(): [which: string, entry: Entry][] {
  return keys().map((key) => [whichAt(key), JSON.parse(localStorage[key])]);
}

/** Reports what other pages enter, even if they have struck it out again by then. */
export function watch(entered: (which: string, entry: Entry) => unknown): void {
  addEventListener("storage", ({ key, newValue }) => key?.startsWith(prefix) && newValue && entered(whichAt(key), JSON.parse(newValue)));
}
