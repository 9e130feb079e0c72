"""Section 1: the notation."""

PROOF_BYTES = 131072
TICK = 500
MAX_ORIGINS, MAX_SHARDS = 16384, 128


class Invalid(Exception):
    """Bytes that the protocol does not allow."""


def require(condition, what):
    if not condition:
        raise Invalid(what)


def i64(n):
    return n.to_bytes(8, "big", signed=True)


def uint(n):
    return bytes([n]) if n < 0x80 else bytes([n & 0x7F | 0x80]) + uint(n >> 7)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def raw(self, n):
        require(self.at + n <= len(self.data), "it is cut short")
        self.at += n
        return self.data[self.at - n:self.at]

    def flag(self):
        byte = self.raw(1)[0]
        require(byte < 2, "a flag is neither 0 nor 1")
        return byte == 1

    def uint(self):
        value = 0
        for shift in range(0, 64, 7):
            byte = self.raw(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require((byte or not shift) and value < 1 << 64, "a number is not in its shortest form")
                return value
        raise Invalid("a number is too long")

    def int(self):
        value = self.uint()
        return value >> 1 ^ -(value & 1)

    def ticked(self):
        """Reads a list whose elements start with a tick. Yields each tick; the caller reads the rest."""
        tick = 0
        for _ in range(self.uint()):
            tick += self.int()
            require(0 <= tick <= 1 << 40, "a tick is out of range")
            yield tick

    def rows(self):
        """Likewise for a list whose elements start with a row: (tick, shard)."""
        for tick in self.ticked():
            shard = self.uint()
            require(shard < MAX_SHARDS, "a shard is out of range")
            yield tick, shard

    def names(self):
        """Likewise for a name: (tick, shard, origin)."""
        for tick in self.ticked():
            shard, origin = divmod(self.uint(), MAX_ORIGINS)
            require(shard < MAX_SHARDS, "a shard is out of range")
            yield tick, shard, origin

    def bitmap(self):
        header = self.uint()
        if header % 2:
            bits = int.from_bytes(self.raw(header // 2), "little")
            return [i for i in range(bits.bit_length()) if bits >> i & 1]
        origins = [-1]
        for _ in range(header // 2):
            origins.append(origins[-1] + 1 + self.uint())
        return origins[1:]

    def done(self):
        return self.at == len(self.data)

    def end(self):
        require(self.done(), "bytes follow its end")
