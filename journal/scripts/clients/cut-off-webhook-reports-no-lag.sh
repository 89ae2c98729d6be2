#!/usr/bin/env bash
# A site is cut off, with a gateway and one replica in it. Credits commit elsewhere. The webhook reports no lag and no error, so WebhookLagging never fires.
# CONTROL=1 cuts the gateway off alone, and its lag then passes 60 s. It needs root and nft, in a network namespace of its own.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from lib.dev import *
import http.server, threading
taken = []

class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        taken.append(self.rfile.read(int(self.headers["content-length"])))
        self.send_response(204), self.end_headers()
    def log_message(*_): pass

def main():
    end(network())
    SITE = 20001  # The group of the site's processes marks the connections that they dial.
    nft = lambda text: subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    nft(f"table ip site {{\nchain o {{ type filter hook output priority 0; tcp flags & (syn|ack) == syn meta skgid {SITE} ct mark set 1; }}\nchain i {{ type filter hook input priority 0; }}\n}}\n")
    CLEANUPS.append(lambda: nft("delete table ip site\n"))
    ports = re.findall(r'address = "127.0.0.1:(\d+)"', open("net/network.toml").read())
    replicas(1)
    for n in range(1, 7):
        spawn([T, "replica", f"net/replicas/0-{n}"], "replicas.log")
    payer = Gateway(1)
    os.setgid(0 if CONTROL else SITE)
    spawn([T, "replica", "net/replicas/0-0"], "replicas.log")
    os.setgid(SITE)
    payee = Gateway(2)
    os.setgid(0)
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 90), Receiver).serve_forever, daemon=True).start()
    cli("webhook", "set", f"http://127.0.0.1:{PORT + 90}/", "--as", 2, folder=payee.folder)
    ok(payer.post("/v1/transfers", legs("1:7", "2:9", 1)))
    until(lambda: taken, 10) or cannot("no webhook came")
    time.sleep(3)
    outside = ", ".join(ports if CONTROL else ports[1:])
    nft(f"add rule ip site i ct mark 1 meta l4proto tcp ct original proto-dst {{ {outside} }} drop\n"
        + f"add rule ip site i ct mark 0 meta l4proto tcp ct original proto-dst {ports[0]} drop\n" * (not CONTROL))
    time.sleep(2)
    for n in range(5):
        ok(payer.post("/v1/transfers", legs("1:7", "2:9", 100)))
    began, lags = time.time(), []
    while time.time() < began + 110:
        lags.append(round(float(re.search(r'webhook_lag_seconds\{stream="entries"\} (\S+)', payee.get("/metrics").text)[1])))
        time.sleep(3)
    len(taken) == 1 or cannot("the cut did not hold")
    print("webhook_lag_seconds:", lags, "\nGET /v1/webhook:", payee.get("/v1/webhook").text[:200])
    (right if lags[-1] > 60 else wrong)(f"5 credits are undelivered for 110 s, and the highest lag reported was {max(lags)} s")

run(main)
PY
