"""A gateway of several cooperatives over HTTPS, for the scripts here."""

import ssl
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1]))
from lib.dev import *

TLS = ["--tls-cert", "cert.pem", "--tls-key", "key.pem"]


def certify():
    """Makes a certificate for the loopback, and returns a context that trusts it."""
    words = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -days 2 -subj /CN=localhost -addext"
    subprocess.run([*words.split(), "subjectAltName=DNS:localhost,IP:127.0.0.1"], check=True, capture_output=True)
    return ssl.create_default_context(cafile="cert.pem")


def serve(*words, log):
    open(log, "w").close()
    child = spawn([T, *words, "--dir", "net", "--json", *TLS], log)
    until(lambda: '"ready"' in open(log).read(), 60) or cannot("it did not start: " + open(log).read()[-300:])
    return child


URL = f"https://localhost:{PORT + 60}"


def several():
    return serve("gateway", "--as", "0,1,2,3", "--listen", f"127.0.0.1:{PORT + 60}", log="several.log")


def token(coop, scope="spend"):
    return open(f"net/gateways/{coop}/{scope}.token").read().split()[0]


def pacs008(name, payer, payee, cents):
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    return f"""<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M</MsgId><CreDtTm>{now}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>{name}</EndToEndId><TxId>{name}</TxId></PmtId><IntrBkSttlmAmt Ccy='EUR'>{cents / 100:.2f}</IntrBkSttlmAmt>
<AccptncDtTm>{now}</AccptncDtTm><DbtrAcct><Id><Othr><Id>{payer}</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>{payee}</Id></Othr></Id></CdtrAcct>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"""
