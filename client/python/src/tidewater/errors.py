"""What can go wrong, by what it says about an item."""

from typing import Any

from .answers import Halt, optional, typed

PROBLEM_TYPE = "urn:tidewater:problem:"

# Only with one of these does a relay say that it did not take an item. Any other answer, from anyone, leaves that open.
NOT_ACCEPTED = frozenset({
    "truncated", "oversized", "malformed", "bad_request", "not_found", "wrong_role", "method_not_allowed",
    "bad_proof", "wrong_network", "expired", "expires_too_soon", "expires_too_late", "declined", "out_of_order", "order_broken",
    "over_rating", "no_credit", "relay_busy", "prover_busy", "pool_full", "checker_failing", "not_ready", "upload_too_slow",
    "over_quota", "fee_too_low",
})  # fmt: skip


class TidewaterError(Exception):
    """The base of this package's errors."""


class Problem(TidewaterError):
    """A node's own error. Programs should go by `code`."""

    def __init__(self, status: int, fields: dict[str, Any]) -> None:
        super().__init__(status, fields)
        self.status = status
        self.code: str = typed(fields["code"], str)
        self.detail: str = typed(fields.get("detail", ""), str)
        self.retry_after: float = typed(fields.get("retry_after_ms", 0), int) / 1000
        """Seconds."""
        self.item: str | None = optional(fields.get("item"), str)
        """The item for which a whole bundle was turned down."""
        self.min_fee: int | None = int(fields["min_fee"]) if "min_fee" in fields else None
        """The fee that would have done, with `fee_too_low`."""
        self.suggested_fee: int | None = int(fields["suggested_fee"]) if "suggested_fee" in fields else None
        """The fee that is likely to do next time, with `fee_too_low`."""
        self.halt = Halt.within(fields)
        """Set in any answer to a submission while the chain stands."""
        self.quota: int | None = None
        """The most items that this relay takes from this client at once, if it has a quota."""
        self.others: list[Problem] = []
        """What a wallet's other relays last said, if all of them failed."""

    def __str__(self) -> str:
        return f"{self.code} ({self.status}): {self.detail}" + (f"; {self.halt}" if self.halt else "")

    @property
    def conclusive(self) -> bool:
        """Whether this is a relay's word that it did not take the items from this request."""
        return self.code in NOT_ACCEPTED

    @property
    def refused(self) -> bool:
        """Whether the same request may succeed later, or elsewhere."""
        return self.status in (429, 503)


class NoAnswer(TidewaterError):
    """Silence, or an answer that is not a node's, such as a gateway's own. The request may have taken effect."""


class Unreachable(NoAnswer):
    """No connection was made, so the request was not sent."""


class NotAccepted(TidewaterError):
    """No relay got the items from this call. A copy that was sent before may still be included."""

    def __init__(self, reason: TidewaterError) -> None:
        super().__init__(reason)
        self.reason = reason
        """A relay's `Problem` from the last round of tries, or else `Unreachable`."""


class Undecided(TidewaterError):
    """The items may or may not be included. Sign no others in their place until `Wallet.wait` says `never`."""

    def __str__(self) -> str:
        return f"{super().__str__()}; the items may yet be included, so learn their fates before you sign others"


class ProverError(TidewaterError):
    """The items could not be signed or proven."""


class Forgotten(Undecided):
    """Nodes no longer keep the batches that could show whether a payment was made. No other item is issued for it."""


class Unvouched(Forgotten):
    """An order is older than the nodes' batches, and nothing shows that it was not paid then. If you know that, give `unsent_until_ms`."""


class NotPaid(TidewaterError):
    """Some line of a payment is not paid, and none is on its way. `Record.lines` tells which. It is safe to call again."""


class Lapsed(NotPaid):
    """An order's deadline has passed. It is not paid, and never can be."""


class NameTaken(TidewaterError):
    """A payment's name is that of another payment, which is made, or may be. They first differ at `line`."""

    def __init__(self, reason: str, line: int) -> None:
        super().__init__(reason, line)
        self.reason, self.line = reason, line

    def __str__(self) -> str:
        return f"the name is another payment's: {self.reason}"
