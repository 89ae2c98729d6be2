"""The verifier gives the answers that `vectors/receipts.json` states, as the Rust one does."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import pytest

from tallyport import (
    InvalidManifest,
    InvalidReceipt,
    Network,
    Purpose,
    Receipt,
    Transfer,
    Unknown,
    verify_absence,
    verify_credit,
    verify_lapse,
    verify_receipt,
)
from tallyport._submission import outcome_of

Case = dict[str, Any]

VECTORS = json.loads((Path(__file__).parents[3] / "vectors/receipts.json").read_bytes())
ONCE_KEYS = json.loads((Path(__file__).parents[3] / "vectors/once-keys.json").read_bytes())
MOVES = json.loads((Path(__file__).parents[3] / "vectors/moves.json").read_bytes())
CAPS = json.loads((Path(__file__).parents[3] / "vectors/caps.json").read_bytes())
VECTORS = {part: it + ONCE_KEYS[part] + MOVES[part] + CAPS[part] for part, it in VECTORS.items()}
BOOKED = json.loads((Path(__file__).parents[3] / "vectors/booked.json").read_bytes())
VECTORS["manifests"] += BOOKED["manifests"]
LAPSES = json.loads((Path(__file__).parents[3] / "vectors/lapses.json").read_bytes())
MANIFESTS: dict[str, str] = {case["name"]: case["toml"] for case in VECTORS["manifests"]}
VALID = [case for case in VECTORS["receipts"] if "proves" in case]
FORGED = [case for case in VECTORS["receipts"] if "fails" in case]
CREDITS = json.loads((Path(__file__).parents[3] / "vectors/credits.json").read_bytes())["credits"]
CREDITS += BOOKED["credits"]


def each(cases: list[Case]) -> pytest.MarkDecorator:
    assert cases
    return pytest.mark.parametrize("case", cases, ids=[case["name"] for case in cases])


def load(case: Case) -> tuple[bytes, Network]:
    return bytes.fromhex(case["hex"]), Network.from_toml(MANIFESTS[case["manifest"]])


def stated(purpose: Purpose) -> Case:
    return {name: value for name, value in vars(purpose).items() if value is not None}


def proved(receipt: Receipt) -> Case:
    def legs(amounts: Mapping[str, int]) -> str:
        return " ".join(f"{account}={amount}" for account, amount in amounts.items())

    action = {field: it for field, it in vars(receipt.action).items() if "_name" not in field}
    if isinstance(receipt.action, Transfer):
        action = action | {side: legs(action[side]) for side in ("debits", "credits")}
        action["purpose"] = stated(receipt.action.purpose)
    outcome: Case | str = receipt.outcome
    if receipt.void is not None:
        assert (receipt.outcome, receipt.committed) == ("void", False)
        holder = receipt.void.holder
        outcome = {"void": receipt.void.reason} | ({"holder": str(holder)} if holder else {})
    elif receipt.reason is not None:
        outcome = {"aborted": receipt.reason, "leg": receipt.leg}
    once = {
        name: value if value is None or name == "until_ms" else str(value)
        for name, value in (vars(receipt.once) if receipt.once else {}).items()
    }
    return ({"once": once} if once else {}) | {
        "submitter": receipt.submitter,
        "id": str(receipt.id),
        "heights": {str(shard): height for shard, height in receipt.heights.items()},
        "outcome": outcome,
        "action": action,
    }


@each(VECTORS["manifests"])
def test_a_manifest_has_its_stated_id_or_is_refused(case: Case) -> None:
    if case["network_id"] is None:
        with pytest.raises(InvalidManifest):
            Network.from_toml(case["toml"])
    else:
        assert Network.from_toml(case["toml"]).id == case["network_id"]


@each([case for case in VECTORS["manifests"] if "epoch" in case])
def test_amendments_lead_to_the_stated_directory(case: Case) -> None:
    network = Network.from_toml(case["toml"].split("[[amendments]]")[0])
    network.follow(case["toml"])
    for it in (network, Network.from_toml(case["toml"])):
        assert (it.epoch, list(it.cooperative_shards)) == (case["epoch"], case["shards"])


def respelled(old: str, new: str) -> str:
    assert old in MANIFESTS["plain"]
    return MANIFESTS["plain"].replace(old, new, 1)


def test_hexadecimal_digits_may_be_in_either_case() -> None:
    plain = Network.from_toml(MANIFESTS["plain"])
    for digits in (plain.id, plain.replica_keys[0].hex()):
        assert Network.from_toml(respelled(digits, digits.upper())) == plain


@pytest.mark.parametrize(
    "version",
    ["true", "1.0", '"1"', "1" * 5_000, "[" * 5_000],
    ids=["a boolean", "a float", "a string", "endless digits", "endless brackets"],
)
def test_nothing_but_an_integer_passes_for_a_number(version: str) -> None:
    with pytest.raises(InvalidManifest):
        Network.from_toml(respelled("version = 1", f"version = {version}"))


@each(VALID)
def test_a_valid_receipt_proves_what_is_stated(case: Case) -> None:
    assert proved(verify_receipt(*load(case))) == case["proves"]


@each([case for case in VALID if case["name"].startswith("void")])
def test_a_client_takes_a_void_request_for_neither_paid_nor_declined(case: Case) -> None:
    assert isinstance(outcome_of(verify_receipt(*load(case))), Unknown)


@each(FORGED)
def test_a_forgery_fails_at_the_stated_step(case: Case) -> None:
    with pytest.raises(InvalidReceipt) as failure:
        verify_receipt(*load(case))
    assert failure.value.step == case["fails"]


@each(LAPSES)
def test_a_lapse_gets_its_stated_verdict(case: Case) -> None:
    try:
        lapse = verify_lapse(*load(case))
    except InvalidReceipt as failure:
        verdict: Case = {"fails": failure.step}
    else:
        ids = [str(id) for id in lapse.ids]
        verdict = {"proves": {"submitter": lapse.submitter, "until_ms": lapse.until_ms, "ids": ids}}
    assert case | verdict == case


@each(MOVES["absences"])
def test_a_certificate_of_absence_gets_its_stated_verdict(case: Case) -> None:
    try:
        absence = verify_absence(*load(case))
    except InvalidReceipt as failure:
        verdict: Case = {"fails": failure.step}
    else:
        verdict = {"proves": {"submitter": absence.submitter, "id": str(absence.id)}}
    assert case | verdict == case


# The first three have between them every field that there is.
@each(VALID[:3])
def test_no_receipt_survives_a_cut_or_a_changed_bit(case: Case) -> None:
    file, network = load(case)
    for place, byte in enumerate(file):
        changed = file[:place] + bytes([byte ^ 1 << place % 8]) + file[place + 1 :]
        for spoiled in (file[:place], changed):
            with pytest.raises(InvalidReceipt):
                verify_receipt(spoiled, network)


@each(CREDITS)
def test_a_proof_of_a_credit_gets_its_stated_verdict(case: Case) -> None:
    try:
        credit = verify_credit(*load(case))
    except InvalidReceipt as failure:
        verdict: Case = {"fails": failure.step}
    else:
        proves = {name: value for name, value in vars(credit).items() if name != "file"}
        if "booked_ms" not in case.get("proves", {}):  # It is from before format 3.
            assert proves.pop("booked_ms") == credit.time_ms
        verdict = {"proves": proves | {"id": str(credit.id), "purpose": stated(credit.purpose)}}
    assert verdict == {name: case[name] for name in ("fails", "proves") if name in case}


def test_no_proof_of_a_credit_survives_a_cut_or_a_changed_bit() -> None:
    file, network = load(CREDITS[0])
    for place, byte in enumerate(file):
        changed = file[:place] + bytes([byte ^ 1 << place % 8]) + file[place + 1 :]
        for spoiled in (file[:place], changed):
            with pytest.raises(InvalidReceipt):
                verify_credit(spoiled, network)
