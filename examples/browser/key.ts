// The wallet's key, and the item's format: docs/protocol.md, section 3.
import { ml_dsa44 } from "@noble/post-quantum/ml-dsa.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { save } from "./durable.js"; // which first puts back what a crash has undone

/** repeats is the first item of an equal payment that was made, if the user has chosen to pay the same again. */
export type Payment = { targets: string[]; amount: bigint; fee: bigint; repeats?: string };

const transaction = 1;
const lifetimeMs = 110_000;

// Any script of this origin can read the seed here. A wallet for real money would encrypt it, and have it backed up.
localStorage.seed ??= bytesToHex(randomBytes(32));
await save("seed"); // before anybody is told to pay this key
const { publicKey, secretKey } = ml_dsa44.keygen(hexToBytes(localStorage.seed));

/** The name by which items refer to the key. */
export const sender = bytesToHex(sha256(publicKey));

function u64(n: bigint): Uint8Array {
  if (n !== BigInt.asUintN(64, n)) throw new Error(`${n} does not fit 64 bits`);
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, n);
  return bytes;
}

/** Returns a new item for each recipient, in hexadecimal. They expire together. */
export function draft(network: string, { targets, amount, fee }: Payment): string[] {
  const expiry = BigInt(Date.now() + lifetimeMs);
  return targets.map((target) => {
    const nonce = BigInt(localStorage.nonce ?? 0);
    localStorage.nonce = nonce + 1n;
    return bytesToHex(concatBytes(
      Uint8Array.of(transaction), hexToBytes(network), u64(expiry), hexToBytes(sender),
      u64(nonce), u64(fee), hexToBytes(target), u64(amount), Uint8Array.of(0, 0), // no payload
    ));
  });
}

/** Only an amount and an empty payload come after it. */
export const targetOf = (item: string): string => item.slice(-2 * (32 + 8 + 2), -2 * (8 + 2));

/** An ID is of the item alone. So however often an item is signed, it is included once. */
export const idOf = (item: string) => bytesToHex(sha256(hexToBytes(item)));

/** Returns what a prover needs: each item, with the public key and a signature. */
export function sign(items: string[]): Blob {
  const context = utf8ToBytes("tidewater/item");
  return new Blob(items.map(hexToBytes).map((item) => concatBytes(item, publicKey, ml_dsa44.sign(item, secretKey, { context }))));
}
