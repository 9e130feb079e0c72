from hashlib import sha256

import pytest
from tidewater import CommandProver, Payment, ProverError, ServiceProver


@pytest.mark.parametrize("fields", [{"amount": -1}, {"fee": 2**64}, {"amount": 2.5}, {"payload": bytes(406)}, {"target": "12"}])
def test_a_bad_payment_is_turned_down(fields):
    with pytest.raises(ValueError):
        Payment(**fields)


def test_a_missing_binary_is_named():
    with pytest.raises(ProverError, match="no-such-program.*PATH"):
        CommandProver("genesis.json", program="no-such-program").prove(Payment())


def test_a_service_gets_what_was_signed_and_may_not_change_it(says):
    service = says(lambda request: (200, request.body[:109] + b"proof"), lambda request: (200, request.body[:107] + b"no" + b"proof"))
    prover = ServiceProver(service.url, "0102030405060708", b"key", lambda message, context: sha256(context + message).digest())
    bundle = prover.prove(payment := Payment(amount=250, fee=3, nonce=7, payload=b"hi", expiry_ms=99))
    (body,) = bundle.bodies
    assert (body[1:9].hex(), body.sender, body.amount, body.fee, body.nonce, body.expiry_ms) == ("0102030405060708", sha256(b"key").hexdigest(), 250, 3, 7, 99)
    assert service.requests[0].body == body + b"key" + sha256(b"tidewater/item" + body).digest()
    with pytest.raises(ProverError, match="other items"):
        prover.prove(payment)
