"""Admission of signed messages: unambiguous JSON, and keys that only their owner can sign for."""

import hashlib
from types import SimpleNamespace

import msgspec
import pytest
from nacl.bindings import crypto_core_ed25519_add, crypto_scalarmult_ed25519_base_noclamp

from mirelay.ledger.verification import verify_ledger
from mirelay.protocol import api, commands
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Member, Role
from mirelay.protocol.signing import Purpose, SignedMessage
from mirelay.protocol.unambiguous_json import require_unambiguous_json
from mirelay.replica.signed_messages import admit_message
from tests.ledger.driver import HOLDER, OPERATOR, LedgerDriver
from tests.replica.raw_http import format_request

NETWORK_ID = "a" * 64
IDENTITY_POINT = "01" + "00" * 31
# With R = identity and S = 0, the verification equation holds for the identity key and any text.
UNIVERSAL_SIGNATURE = IDENTITY_POINT + "00" * 32
FIELD_PRIME = 2**255 - 19
ORDER_8_Y = 2707385501144840649318225287225658788936804267575313519463743609750303402022
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
SMALL_ORDER_Y_VALUES = (0, 1, FIELD_PRIME - 1, ORDER_8_Y, FIELD_PRIME - ORDER_8_Y)
WITHDRAWAL = '{"type":"withdraw_credits","payout_reference":"x",%s}'


def encode_point(y, sign_bit=0):
    return (y | sign_bit << 255).to_bytes(32, "little")


def admit_request(message):
    data = message if isinstance(message, bytes) else msgspec.json.encode(message)
    core = SimpleNamespace(network_id=NETWORK_ID)
    return admit_message(core, data, Purpose.REQUEST, commands.REQUEST_DECODER)[1]


def sign_payload(payload):
    return HOLDER.sign_text(NETWORK_ID, Purpose.REQUEST, payload)


def sign_request(request):
    return HOLDER.sign(NETWORK_ID, Purpose.REQUEST, request)


def test_key_order_whitespace_and_escapes_are_free():
    payload = (
        '\r\n{ "payout_reference" : "\\"amount\\": \\ud83d\\ude00 é",\t"\\u0061mount": 5,\n'
        '"nonce": "n", "type": "withdraw_credits" } '
    )
    expected = commands.WithdrawCredits(5, '"amount": \U0001f600 é', nonce="n")
    assert admit_request(sign_payload(payload)) == expected


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ('"amount":1,"amount":900', "duplicate key 'amount'"),
        ('"amount":1,"\\u0061mount":900', "duplicate key 'amount'"),
        ('"amount":1,"type":"withdraw_credits"', "duplicate key 'type'"),
        ('"amount":1,"Amount":900', "unknown field `Amount`"),
        ('"amount":1e2', "got `float`"),
        ('"amount":010', "invalid number"),
        ('"amount":1,"nonce":"\\udc00"', "surrogate"),
        ('"amount":1}{"amount":900', "trailing characters"),
    ],
)
def test_ambiguous_payload_is_refused(fields, cause):
    with pytest.raises(RequestError, match=rf"{cause}.*\[malformed_request\]"):
        admit_request(sign_payload(WITHDRAWAL % fields))


def test_integer_that_a_double_would_round_is_refused():
    require_unambiguous_json(f"[{2**53 - 1}]")
    with pytest.raises(RequestError, match=f"integer -{2**53} exceeds"):
        require_unambiguous_json(f"[-{2**53}]")


def test_duplicate_key_is_refused_in_the_envelope_in_an_array_and_in_a_voucher():
    envelope = msgspec.json.encode(sign_request(commands.LeaveQueue()))
    segment = f'{{"hash":"{NETWORK_ID}","size_bytes":1,"size_bytes":2}}'
    submission = f'"turn_id":1,"weights_hash":"{NETWORK_ID}","segments":[{segment}]'
    submission += f',"parent_version":0,"parent_hash":"{NETWORK_ID}"'
    voucher = OPERATOR.sign_text(NETWORK_ID, Purpose.VOUCHER, '{"amount":1,"amount":9}')
    for message, key in (
        (b'{"payload":"{}",' + envelope[1:], "payload"),
        (sign_payload(f'{{"type":"submit_turn",{submission}}}'), "size_bytes"),
        (sign_request(commands.RedeemVoucher(voucher)), "amount"),
    ):
        with pytest.raises(RequestError, match=f"duplicate key '{key}'"):
            admit_request(message)


def test_invalid_key_is_refused_wherever_it_enters():
    y_values = (*SMALL_ORDER_Y_VALUES, *range(FIELD_PRIME, 2**255))  # The latter are non-canonical.
    keys = [encode_point(y, sign_bit) for y in y_values for sign_bit in (0, 1)]
    keys.append(encode_point(2))  # Not on the curve.
    keys.append(crypto_core_ed25519_add(bytes.fromhex(HOLDER.public_key), encode_point(ORDER_8_Y)))
    for key in map(bytes.hex, keys):
        member = Member(Role.VALIDATOR, 0, 1, key)
        voucher = OPERATOR.sign(NETWORK_ID, Purpose.VOUCHER, commands.Voucher(1, False, "s", key))
        for message in (
            SignedMessage(key, WITHDRAWAL % '"amount":1', UNIVERSAL_SIGNATURE, 1),
            sign_request(commands.ReplaceMember(member)),
            sign_request(commands.RedeemVoucher(voucher)),
        ):
            with pytest.raises(RequestError, match=f"{key} is not a valid Ed25519 public key"):
                admit_request(message)


def test_key_of_mixed_order_cannot_register_with_a_valid_signature():
    """The key is the base point plus the point of order 2, so its private scalar is 1."""
    base_point = crypto_scalarmult_ed25519_base_noclamp((1).to_bytes(32, "little"))
    key = crypto_core_ed25519_add(base_point, encode_point(FIELD_PRIME - 1))
    voucher = OPERATOR.sign(NETWORK_ID, Purpose.VOUCHER, commands.Voucher(1, False, "s"))
    for nonce in range(64):
        payload = sign_request(commands.RedeemVoucher(voucher, nonce=str(nonce))).payload
        data = f"mirelay/1\nrequest\n{NETWORK_ID}\n{payload}".encode()
        digest = hashlib.sha512(base_point + key + data).digest()
        if (challenge := int.from_bytes(digest, "little") % GROUP_ORDER) % 2 == 0:
            break
    signature = base_point + (1 + challenge).to_bytes(32, "little")
    message = SignedMessage(key.hex(), payload, signature.hex(), 1)
    message.verify_signature(NETWORK_ID, Purpose.REQUEST)
    with pytest.raises(RequestError, match="not a valid Ed25519 public key"):
        admit_request(message)


async def test_every_signed_route_applies_the_checks(start_network):
    network = await start_network(1)

    def format_upload(message):
        headers = {api.UPLOAD_HEADER: msgspec.json.encode(message).decode()}
        return format_request("PUT", "/v1/segments", headers=headers)

    segment = f'{{"hash":"{NETWORK_ID}","size_bytes":1}}'
    for purpose, payload, format_message in (
        (
            Purpose.REQUEST,
            WITHDRAWAL % '"amount":1,"amount":900',
            lambda message: format_request("POST", "/v1/requests", message),
        ),
        (
            Purpose.PRESENCE,
            '{"device_id":"device","sequence":1,"sequence":2}',
            lambda message: format_request("POST", "/v1/presence", message),
        ),
        (
            Purpose.UPLOAD,
            f'{{"turn_id":1,"turn_id":2,"parent_version":0,"segment":{segment}}}',
            format_upload,
        ),
    ):
        for message, cause in (
            (HOLDER.sign_text(network.invite.network_id, purpose, payload), "duplicate key"),
            (SignedMessage(IDENTITY_POINT, payload, UNIVERSAL_SIGNATURE, 1), "not a valid Ed25519"),
        ):
            reply = await network.endpoints[0].exchange(format_message(message))
            assert cause in reply.error.message


def test_ledger_that_already_holds_such_requests_verifies():
    driver = LedgerDriver.create_funded()
    payload = WITHDRAWAL % '"amount":1,"amount":9'
    driver.apply(
        HOLDER.sign_text(driver.state.network_id, Purpose.REQUEST, payload),
        SignedMessage(IDENTITY_POINT, payload, UNIVERSAL_SIGNATURE, 1),
    )
    assert verify_ledger(driver.export_lines()).books.withdrawn == 9
