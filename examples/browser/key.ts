// The wallet's key, and the item's format: docs/protocol.md, section 3.
import { ml_dsa44 } from "@noble/post-quantum/ml-dsa.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export type Payment = { target: string; amount: bigint; fee: bigint };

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

/** Returns what a prover needs: the item, the public key and the signature. */
export function sign(network: string, { target, amount, fee }: Payment): Blob {
  const nonce = BigInt(localStorage.nonce ?? 0);
  const item = concatBytes(
    Uint8Array.of(transaction), hexToBytes(network), u64(BigInt(Date.now() + lifetimeMs)), hexToBytes(sender),
    u64(nonce), u64(fee), hexToBytes(target), u64(amount), Uint8Array.of(0, 0), // no payload
  );
  localStorage.nonce = nonce + 1n;
  return new Blob([concatBytes(item, publicKey, ml_dsa44.sign(item, secretKey, { context: utf8ToBytes("tidewater/item") }))]);
}

/** Returns the ID of the item that a submission begins with. Its header's last two bytes are its payload's length. */
export async function idOf(submission: Blob): Promise<string> {
  const headerBytes = 107;
  const bytes = await submission.arrayBuffer();
  return bytesToHex(sha256(new Uint8Array(bytes, 0, headerBytes + new DataView(bytes).getUint16(headerBytes - 2))));
}
