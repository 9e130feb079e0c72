// A browser writes localStorage out some seconds later, so a crash can undo it. What must not be lost has a copy in IndexedDB.

const done = <T>(request: IDBRequest<T>) =>
  new Promise<T>((resolve, reject) => {
    request.addEventListener("success", () => resolve(request.result));
    request.addEventListener("error", () => reject(request.error));
  });

const opening = indexedDB.open("wallet");
opening.addEventListener("upgradeneeded", () => opening.result.createObjectStore("copies", { keyPath: "key" }));
const database = await done(opening);
const copies = () => database.transaction("copies", "readwrite", { durability: "strict" }).objectStore("copies");

for (const { key, value } of await done<{ key: string; value: string }[]>(copies().getAll())) localStorage[key] = value;

const committed = (store: IDBObjectStore) =>
  new Promise<void>((resolve, reject) => {
    store.transaction.addEventListener("complete", () => resolve());
    store.transaction.addEventListener("abort", () => reject(store.transaction.error));
  });

/** Saves a value unless its key has one, and returns whichever it then has. Tabs see each other's localStorage late, so only this can choose between two. */
export async function saveFirst(key: string, value: string): Promise<string> {
  const store = copies();
  const earlier = await done<{ value: string } | undefined>(store.get(key));
  if (!earlier) store.put({ key, value });
  await committed(store);
  return earlier?.value ?? value;
}

/** Returns once the disk has what localStorage now has under some keys, or lacks it likewise. */
export function save(...keys: string[]): Promise<void> {
  const store = copies();
  for (const key of keys) {
    const value = localStorage.getItem(key);
    if (value === null) store.delete(key);
    else store.put({ key, value });
  }
  return committed(store);
}
