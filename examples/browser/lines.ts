// What the page tells its user.
import type { Entry } from "./books.js";

/** Each line names its payment, since several may be under way. */
export function addLine(name: string, text: string): HTMLLIElement {
  return document.querySelector("ol")!.appendChild(Object.assign(document.createElement("li"), { textContent: `${text} (${name})` }));
}

/** The button goes at its first click. The second half of a double click is no choice, though it may land on another button. */
export function addButton(line: HTMLLIElement, text: string, chosen: () => unknown): void {
  const button = line.appendChild(Object.assign(document.createElement("button"), { textContent: text }));
  button.addEventListener("click", (click) => {
    if (click.detail > 1 || !button.isConnected) return;
    button.remove();
    chosen();
  });
}

/** Lines that are true only until a payment ends, by its first item. */
const advice = new Map<string, HTMLLIElement>();

export function advise(entry: Entry, text: string): HTMLLIElement {
  withdrawAdvice(entry);
  const line = addLine(entry.name, text);
  advice.set(entry.items[0], line);
  return line;
}

export function withdrawAdvice(entry: Entry): void {
  advice.get(entry.items[0])?.remove();
  advice.delete(entry.items[0]);
}

let working = 0;

/** A node that is paused says nothing for seconds, and the user must see that the click was heard. */
export async function showingWork(work: Promise<void>): Promise<void> {
  const show = (change: number) => (document.querySelector("[role=status]")!.textContent = (working += change) > 0 ? "A payment is under way…" : "");
  show(1);
  await work.finally(() => show(-1));
}
