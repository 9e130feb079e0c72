"""A network's ID, as docs/protocol.md defines it. An item names its network, so any node may supply the genesis that goes with it."""

from base64 import b64decode
from hashlib import sha256

from .answers import Json

PROOF_BYTES, FAN_IN, TICK_MS, STAND_IN = 128 << 10, 8, 500, "stand-in"  # the defaults


def network_of(g: Json) -> str:
    """A number must be one, and a line one line, or other seats could be hidden in them."""
    if "\n" in g["prover"]:
        raise ValueError("the prover's name has two lines")
    shards, fan_in, system = g.get("shards") or 1, g.get("fan_in") or FAN_IN, g.get("proof_system") or STAND_IN
    most = g.get("max_proof_bytes") or PROOF_BYTES
    least = g.get("min_proof_bytes") or most
    lines = [
        "tidewater/genesis", g["name"].encode().hex(), f"{int(g['seed'])}", g["prover"], f"{g['rated_items_per_s']:d}", f"{g['block_interval_ms']:d}",
        f"{g.get('pool_items', 0):d}", bytes.fromhex(g["setup_secret"]).hex(), f"{len(g['relays'])}", f"{len(g['builders'])}",
        (shards, fan_in) != (1, FAN_IN) and f"shards {shards} fan_in {fan_in}",
        (system, least, most) != (STAND_IN, PROOF_BYTES, PROOF_BYTES) and f"proof_system {system.encode().hex()} {least} {most}",
        g.get("tick_ms", 0) not in (0, TICK_MS) and f"tick_ms {g['tick_ms']}",
        "lockstep" if g.get("lockstep") else False,
        "fold_ms" in g and f"fold_ms {g['fold_ms']}",
        "time_ms" in g and f"time_ms {g['time_ms']} trusting_period_ms {g.get('trusting_period_ms', 0)}",
        "engine" in g and f"engine {g['engine'].encode().hex()}",
        "segment_items" in g and f"segment_items {g['segment_items']}",
        *(flag for flag in ("no_exit_queue", "quiet_mesh") if g.get(flag)),
    ]  # fmt: skip
    digest = sha256("".join(f"{line}\n" for line in lines if line is not False).encode())
    for member in *g["relays"], *g["builders"]:
        digest.update(bytes.fromhex(member.get("member_key", "00" * 32)) + b64decode(member.get("validator_key", "")))
    return digest.digest()[:8].hex()
