// The payments that have been signed and have not ended. They outlast the page, since to sign one again could pay twice.
import { save } from "./durable.js";

export type Entry = { name: string; fee: string; items: string[]; reopened?: boolean };

const prefix = "unsettled ";

export function find(which: string): Entry | null {
  return JSON.parse(localStorage.getItem(prefix + which) ?? "null");
}

/** This throws if the browser has no room, so call it before anything is sent. */
export function enter(which: string, entry: Entry): Entry {
  localStorage.setItem(prefix + which, JSON.stringify(entry));
  return entry;
}

/** Returns once no crash can make the browser forget a payment, or the key that signs it. */
export const secure = (which: string): Promise<void> => save(prefix + which, "seed", "nonce");

/** Takes up what another page has signed. If that page is still open, it can then no longer tell that no relay has the items. */
export function reopen(which: string): Entry | null {
  const entry = find(which);
  if (!entry) return null;
  const reopened = enter(which, { ...entry, reopened: true });
  void save(prefix + which);
  return reopened;
}

export const has = (which: string, entry: Entry): boolean => find(which)?.items[0] === entry.items[0];

/** Another page may have ended this payment too, and begun the next one like it. That one stays. */
export function close(which: string, entry: Entry): void {
  if (!has(which, entry)) return;
  localStorage.removeItem(prefix + which);
  void save(prefix + which);
}

export function all(): [which: string, entry: Entry][] {
  return Object.entries<string>(localStorage)
    .filter(([key]) => key.startsWith(prefix))
    .map(([key, entry]) => [key.slice(prefix.length), JSON.parse(entry)]);
}
