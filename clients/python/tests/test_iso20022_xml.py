"""What a gateway makes of a message's bytes, whatever the network's format."""

from pathlib import Path
from xml.etree import ElementTree

import pytest
from harness import OPENING, fresh
from iso_messages import (
    pacs008,
    payment,
)
from stdnum import iban as outside_iban

from tallyport import Client, Refused, iban


@pytest.mark.parametrize("number", ["0:0", "1:7", f"{2**32 - 1}:{2**64 - 1}"])
def test_an_outside_library_accepts_an_ibans_check_digits(number: str) -> None:
    assert outside_iban.calc_check_digits(iban(number)) == iban(number)[2:4]


def test_xml_that_is_malformed_huge_deep_or_has_entities_changes_nothing(
    client: Client, tmp_path: Path
) -> None:
    payer, file = fresh(1), tmp_path / "private"
    file.write_text("not to be read")
    one = payment(payer, "3:1", "1")
    sound = pacs008(one).split(b"?>")[1]
    laughs = "".join(f'<!ENTITY e{n + 1} "{f"&e{n};" * 10}">' for n in range(9))

    def with_id(text: bytes, entities: str = "") -> bytes:
        doctype = f"<!DOCTYPE Document [{entities}]>" if entities else ""
        return doctype.encode() + sound.replace(b"E-1", text)

    for message, why in [
        (b"", "not one Document"),
        (b'{"debits": []}', "not one Document"),
        (sound + sound, "not one Document"),
        (sound.removesuffix(b"</ns0:Document>"), "cut short"),
        (with_id(b"</a>"), "FF01"),
        (with_id(b"\xff"), "not UTF-8"),
        (with_id(b"&#1;"), "malformed entity reference"),
        (with_id(b"&e;"), "entity"),
        (with_id(b"&e;", f'<!ENTITY e SYSTEM "{file.as_uri()}">'), "DOCTYPE"),
        (with_id(b"&e9;", f'<!ENTITY e0 "ha">{laughs}'), "DOCTYPE"),
        (with_id(b"<a>" * 30_000 + b"</a>" * 30_000), "nested more than 16"),
        (with_id(b"<a" + b"".join(b' a%d=""' % n for n in range(20_000)) + b"/>"), "attributes"),
        (with_id(b'<a xmlns="%s"/>' % (b"n" * 257)), "namespace has more than 256"),
        (sound.ljust(256 * 1024 + 1), "over 262144 bytes"),
        (pacs008(*[one] * 101), "AM18"),
        (sound.replace(b"001.08", b"001.02"), "no pacs.008.001.08"),
    ]:
        with pytest.raises(Refused, match=why) as refusal:
            client.send_iso20022(message)
        assert (refusal.value.code, refusal.value.is_final) == ("invalid_request", False)
    assert client.account(payer).balance == OPENING


def test_no_mutation_that_expat_refuses_is_taken(client: Client) -> None:
    """Its transaction has no id, so one that is taken is rejected at once."""
    sound = (
        b"<?xml version='1.0' encoding='UTF-8' standalone='no'?><!--a--><Document "
        b"xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09'><PmtRtr><GrpHdr><MsgId>M</MsgId>"
        b"<CreDtTm>2027-01-01T00:00:00</CreDtTm></GrpHdr><TxInf><A b='&lt;'>&#65;<![CDATA[c]]></A>"
        b"</TxInf></PmtRtr></Document>"
    )
    extras = [b"<", b"&", b"]]>", b"'", b"\0", b"--", b":", b"?>", b"<?xml version='1.0'?>"]
    client.send_iso20022(sound)
    for at in range(len(sound) + 1):
        cuts = [sound[:at], sound[:at] + sound[at + 1 :]]
        for file in cuts + [sound[:at] + it + sound[at:] for it in extras]:
            try:
                ElementTree.fromstring(file)
            except (ElementTree.ParseError, LookupError):
                with pytest.raises(Refused):
                    print(file, client.send_iso20022(file))
