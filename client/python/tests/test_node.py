from tidewater import Node


def test_a_download_keeps_the_query_of_its_path(says):
    builder = says((200, {}))
    with Node(builder.url) as node:
        node.download("/v1/batches?from=7")
    assert builder.requests[0].query == {"from": "7"}
