"""docs/protocol/links.md: rebuilds the message that a Striped stands for."""

from functools import cache
from typing import NamedTuple

from .codec import require

MODULUS = 0x11D


class Striped(NamedTuple):
    size: int
    hashes: tuple[bytes, ...]

    @property
    def needed(self) -> int:
        return len(self.hashes) - len(self.hashes) // 3

    def rebuild(self, stripes: dict[int, bytes]) -> bytes:
        """Takes stripes by their numbers. It uses the last ones, so that the code is tried, and not only the plain parts."""
        k, length = self.needed, -(-self.size // self.needed)
        require(all(len(stripe) == length for stripe in stripes.values()), "a stripe of the wrong length")
        # Each row has a stripe's factors, and then its bytes.
        rows = [bytes(int(r == c) if r < k else _inverse(r ^ c) for c in range(k)) + stripes[r] for r in sorted(stripes)[-k:]]
        for c in range(k):
            pivot = rows.pop(next(r for r in range(c, k) if rows[r][c]))
            pivot = pivot.translate(_times(_inverse(pivot[c])))
            rows = [_add(row, pivot.translate(_times(row[c]))) for row in rows]
            rows.insert(c, pivot)
        padded = b"".join(row[k:] for row in rows)
        require(not any(padded[self.size:]), "stripes that are not padded with zeros")
        return padded[:self.size]


def _add(a: bytes, b: bytes) -> bytes:
    return (int.from_bytes(a) ^ int.from_bytes(b)).to_bytes(len(a))


@cache
def _times(factor: int) -> bytes:
    """The product of each byte and the factor."""
    def product(a: int, b: int) -> int:
        return b and (a * (b & 1)) ^ product(a << 1 ^ MODULUS * (a >> 7), b >> 1)

    return bytes(product(byte, factor) for byte in range(256))


def _inverse(byte: int) -> int:
    return _times(byte).index(1)
