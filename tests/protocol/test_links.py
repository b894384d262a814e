import pytest

from mirelay.protocol.links import compute_pin, decode_link, encode_link
from mirelay.protocol.tokens import Invite, TokenError

INVITE = Invite("0" * 64, "authority", ("https://[::1]:7400", "https://replica.invalid:7402"))
LINK = encode_link(INVITE)


@pytest.mark.parametrize(
    "text", [LINK, f" <{LINK}>\r\n", f"{LINK}.", f"{LINK[:20]}\n> {LINK[20:]}"]
)
def test_link_survives_mail_programs(text):
    assert decode_link(text) == (INVITE.urls, compute_pin(INVITE))


def test_truncated_link_names_the_cause():
    with pytest.raises(TokenError, match="Copy all of it"):
        decode_link(LINK[:-1])


def test_link_names_as_many_replicas_as_fit():
    urls = tuple(f"https://{'a' * 40}-{index}.invalid:7400" for index in range(5))
    link = encode_link(Invite("0" * 64, "authority", urls))
    assert len(link) < 200 and decode_link(link).urls == urls[:2]


def test_pin_covers_the_network_and_its_authority():
    invites = INVITE, Invite("1" * 64, "authority", ()), Invite("0" * 64, "other", ())
    assert len({*map(compute_pin, invites)}) == 3
