import socket
import threading
from contextlib import suppress

import pytest
from tidewater import NoAnswer, Node, ServiceProver, Wallet


def test_a_download_keeps_the_query_of_its_path(says):
    builder = says((200, {}))
    with Node(builder.url) as node:
        node.download("/v1/batches?from=7")
    assert builder.requests[0].query == {"from": "7"}


@pytest.mark.parametrize(("before", "after"), [(b"200 OK\r\nX: x", b"x\r\n\r\n{}"), (b"200 OK\r\n\r\n{", b"}")], ids=["headers", "body"])
def test_an_answer_that_trickles_is_given_up(before, after):
    over = threading.Event()

    def trickle(listener):
        with suppress(OSError), listener.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(b"HTTP/1.1 " + before)
            for _ in range(2000):  # and then the call succeeds
                if not over.wait(0.01):
                    connection.sendall(b" ")
            connection.sendall(after)

    with socket.create_server(("127.0.0.1", 0)) as listener, Node(f"127.0.0.1:{listener.getsockname()[1]}", timeout=0.3) as node:
        threading.Thread(target=trickle, args=[listener], daemon=True).start()
        with pytest.raises(NoAnswer):
            node.status()
        over.set()


def test_an_empty_setting_is_refused() -> None:
    for make in lambda: Wallet(""), lambda: Wallet("relay", trusted=""), lambda: Wallet("relay", builders=[""]), lambda: ServiceProver("service", sender=""):
        with pytest.raises(ValueError):
            make()
