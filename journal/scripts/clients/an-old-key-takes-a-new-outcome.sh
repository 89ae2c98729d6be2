#!/usr/bin/env bash
# No fault. A bank uses its TxIds again after a week, as it may. A resend of last week's very message, or a pacs.028 about it, mixes the two up:
# a rejected payment is called ACSC, and a new one is called ACSC without paying, or is rejected. CONTROL=1 gives the second week ids of its own.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *

def main():
    young_network(60)
    gateway, faults = Gateway(1), []

    def send(text):
        def final():
            said = statuses(gateway.http.post("/v1/iso20022", content=text).text)
            return said[:1] in (["ACSC"], ["RJCT"]) and said
        return until(final, 60) or cannot("no final status")

    def expect(what, text, status):
        print(f"{what}: {(said := send(text))}")
        said[0] == status or faults.append(f"{what} is {said[0]}")

    def question(text):
        id, at = (re.search(f"<{name}>([^<]*)", text)[1] for name in ("TxId", "AccptncDtTm"))
        return f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03'><FIToFIPmtStsReq><GrpHdr><MsgId>Q</MsgId><CreDtTm>{at}</CreDtTm></GrpHdr>
          <OrgnlGrpInf><OrgnlMsgId>M-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>
          <TxInf><OrgnlTxId>{id}</OrgnlTxId><AccptncDtTm>{at}</AccptncDtTm></TxInf></FIToFIPmtStsReq></Document>"""

    paid, declined, other = message("A", "1:7", "2:9"), message("B", "1:8", "2:8"), message("C", "1:8", "2:7")
    ok(gateway.post("/v1/accounts/1:8/freeze", key=key("freeze")))
    [send(it)[0] for it in (paid, declined, other)] == ["ACSC", "RJCT", "RJCT"] or cannot("the first week went otherwise")
    ok(gateway.post("/v1/accounts/1:8/unfreeze", key=key("unfreeze")))
    for _ in range(7):
        move_on(86_400)
    week = "2" * CONTROL
    expect("last week's A again", paid, "ACSC")
    expect("this week's A", message("A" + week, "1:7", "2:9"), "ACSC")
    got = ok(gateway.get("/v1/accounts/1:7"))["balance"]
    got == 1_000_000 - 2_500 or faults.append(f"two payments of 12.50 are ACSC, and the payer has {got}")
    expect("this week's B", message("B" + week, "1:8", "2:8"), "ACSC")
    expect("a question about last week's rejected B", question(declined), "RJCT")
    expect("last week's rejected B again", declined, "RJCT")
    expect("a question about last week's rejected C", question(other), "RJCT")
    expect("this week's C", message("C" + week, "1:5", "2:5", "3.00"), "ACSC")
    wrong("; ".join(faults)) if faults else right("each week's transactions kept their own outcomes")

run(main)
PY
