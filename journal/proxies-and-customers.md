# Proxies, customers and HTTP/2

## The problem

[The edges](edges.md) share everything by connection and address. Behind a proxy, all clients have one address and take turns on the same connections. HTTP/2 was off for a like reason.
So both needed one change: a request has a caller of its own, apart from its connection.

One client sent four times the rating through nginx, and another 4 items a second, on real processes:

| | the modest client's 64 items |
| --- | --- |
| directly | 64 accepted |
| through nginx | 23 |
| with `trusted_proxy` | 64 |

That needs no quota. The gain of the customer's header was not measured alone.

A client's standing (proven, wasteful) is its connection's. Behind a proxy, a spammer would spoil the connections that others use next, so there it belongs to the address or customer, among the last 16,384.

The PROXY protocol is not spoken: it names one client for a whole connection, and can't name a customer. So behind a balancer of TCP that hides addresses, clients are still one.

## A header that is true

| option | |
| --- | --- |
| tell the relay's allowance | It is no forecast: it read 7.5 at a relay that then took 207 a second. |
| a bucket of tokens | It is smoother, but `RateLimit` has only what is left, and when that is renewed. |
| **a window of 10 s** | Those two numbers are all of its state. A client can send two windows' worth across an edge, which the fair shares absorb. |

With no quota nothing can be promised, so there is no header. The first conformance script told the judges of an overload that only it had seen, so they counted 5% of the rating; it now has no other load beside it.

## HTTP/2

Over HTTP/2 the node holds what a client sends ahead, so its window is both a cost in memory and a limit on speed. Windows may come to 64 MB in all; later connections get HTTP/1.1, so a flood can take HTTP/2 away, but not the service.
With every window full, and 200 headers on each of 2,048 requests, an idle relay's peak went from 54 MB to 141.

One Go client sent 100 items a second to the API, with a fake relay behind it, over a round trip of 200 ms. A proxy added that delay, so TCP's own slow start is left out. Each row is one run but the last, which is three.

| window | requests at once | connections from a host | median | p99 |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | | | 0.20 s | 0.40 s |
| 512 KB | 100 | 8 | 1.78 | 9.7, and 9 of 1,000 failed |
| 512 KB | 32 | 8 | 0.41 | 6.0 |
| 512 KB | 16 | 8 | 0.40 | 1.8 |
| 1 MB | 32 | 8 | 0.53 | 2.4 |
| **1 MB** | **32** | **2** | 0.21 to 0.62 | 1.6 to 2.2 |

The first guess was the RFC's 100 requests, and it was wrong: a client opens another connection only when one is full, so uploads queued for the window. Sixteen would leave a browser few more streams than its six of HTTP/1.1.
**HTTP/2 is still the slower for such a sender,** and Go chooses it by default.

Go's server answers pings with no limit, so every 32 frames take a request's turn. It also hides `Expect` from the handler, which is why there is `Tidewater-Expect`.
