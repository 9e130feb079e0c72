from collections.abc import Iterator

import httpx
import pytest
from tidewater import NoAnswer, Node


def test_an_endless_error_is_not_held() -> None:
    def endless() -> Iterator[bytes]:
        yield from [bytes(1 << 16)] * 16
        pytest.fail("it has read a megabyte of an error")

    http = httpx.Client(transport=httpx.MockTransport(lambda _: httpx.Response(503, content=endless())))
    with pytest.raises(NoAnswer):
        Node("relay", http=http).status()
