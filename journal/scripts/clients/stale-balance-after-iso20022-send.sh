#!/usr/bin/env bash
# `tallyport iso20022 send` exits 0 with ACSC. The next `tallyport balance` in the same folder lacks the payment.
# One replica of seven is cut off from its peers. CONTROL=1 pays with `tallyport transfer` instead.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(2, "--currency EUR")
start(*ADDRESS), all_vote()
gateway(1)
cut_off("1-3")
sleep(2)
now, account = time.strftime("%FT%TZ", time.gmtime()), "<Id><Othr><Id>{}</Id></Othr></Id>".format
open("pay.xml", "w").write(f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M-1</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E-1</EndToEndId><TxId>T-1</TxId></PmtId><IntrBkSttlmAmt Ccy='EUR'>7.00</IntrBkSttlmAmt>
<AccptncDtTm>{now}</AccptncDtTm><ChrgBr>SLEV</ChrgBr><Dbtr/><DbtrAcct>{account('1:7')}</DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
<CdtrAgt><FinInstnId/></CdtrAgt><Cdtr/><CdtrAcct>{account('2:9')}</CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>""")
must("transfer --dir c1 --from 1:7=7.00 --to 2:9=7.00" if CONTROL else "iso20022 send pay.xml --as 1 --dir c1")

def attempt(n):
    # A command picks its replica at random, so many copies of the payer's folder each try once.
    return run("balance 1:7 --json --dir " + shutil.copytree("c1", f"payer{n}", ignore=shutil.ignore_patterns("data")))

reads = [it for it in ThreadPoolExecutor(4).map(attempt, range(60)) if it.returncode == 0]
stale = [it for it in reads if it.json["balance"] != 999300]
if stale:
    print(stale[0].text)
    wrong(f"{len(stale)} of {len(reads)} certified balances lack the payment that the command had just confirmed")
right(f"all {len(reads)} balances have the payment") if reads else cannot("no balance came")
PY
