// The wallet's key, and the item's format: docs/protocol.md, section 3.
import { ml_dsa44 } from "@noble/post-quantum/ml-dsa.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export type Payment = { targets: string[]; amount: bigint; fee: bigint };
export type Named = { id: string; expiry_ms: number };

const transaction = 1;
const lifetimeMs = 60_000;

// Any script of this origin can read the seed here. A wallet for real money would encrypt it, and have it backed up.
localStorage.seed ??= bytesToHex(randomBytes(32));
const { publicKey, secretKey } = ml_dsa44.keygen(hexToBytes(localStorage.seed));

/** The name by which items refer to the key. */
export const sender = bytesToHex(sha256(publicKey));

function u64(n: bigint): Uint8Array {
  if (n !== BigInt.asUintN(64, n)) throw new Error(`${n} does not fit 64 bits`);
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, n);
  return bytes;
}

/** Returns what a prover needs: for each recipient an item, the public key and the signature. The items expire together. */
export function sign(network: string, payment: Payment): Blob {
  const expiry = BigInt(Date.now() + lifetimeMs);
  return new Blob(payment.targets.map((target) => signItem(network, expiry, target, payment)));
}

function signItem(network: string, expiry: bigint, target: string, { amount, fee }: Payment): Blob {
  const nonce = BigInt(localStorage.nonce ?? 0);
  const item = concatBytes(
    Uint8Array.of(transaction), hexToBytes(network), u64(expiry), hexToBytes(sender),
    u64(nonce), u64(fee), hexToBytes(target), u64(amount), Uint8Array.of(0, 0), // no payload
  );
  localStorage.nonce = nonce + 1n;
  return new Blob([concatBytes(item, publicKey, ml_dsa44.sign(item, secretKey, { context: utf8ToBytes("tidewater/item") }))]);
}

/** Returns the IDs and expiries of the items that a submission begins with. A header's last two bytes are its payload's length. */
export async function itemsOf(submission: Blob, items: number): Promise<Named[]> {
  const headerBytes = 107;
  const expiryAt = 9;
  const bytes = await submission.arrayBuffer();
  const named = [];
  for (let at = 0; named.length < items; ) {
    const item = new Uint8Array(bytes, at, headerBytes + new DataView(bytes).getUint16(at + headerBytes - 2));
    named.push({ id: bytesToHex(sha256(item)), expiry_ms: Number(new DataView(bytes).getBigInt64(at + expiryAt)) });
    at += item.length;
  }
  return named;
}
