"""A receiver for every gateway's webhook, which now and then fails or hangs up. It records each message before it answers."""

import base64, hmac, json, random, threading, time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from cluster import Cluster

PORT = 9002


def receive(c: Cluster, seed: int) -> None:
    r, out, lock = random.Random(f"{seed}/webhooks"), open(c.w / "record/calls-webhooks.jsonl", "w", buffering=1), threading.Lock()

    class Receiver(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            g, size = next(g for g in c.gateways if g.name == self.path[1:]), int(self.headers["content-length"])
            if len(body := self.rfile.read(size)) < size:
                return
            key = base64.b64decode((g.folder / f"gateways/{g.coop}/webhook.secret").read_text().strip().removeprefix("whsec_"))
            signed = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
            is_signed = "v1," + base64.b64encode(hmac.digest(key, signed, "sha256")).decode() in self.headers["webhook-signature"].split()
            message, status = json.loads(body), r.choice([0, 302, 410, 500]) if r.random() < 0.03 and not (c.w / "calm").exists() else 204
            events = message["data"] if message["type"].endswith(".batch") else [message]
            line = {"is_": "webhook", "gw": g.name, "coop": g.coop, "t": time.time(), "status": status, "is_signed": is_signed, "events": events}
            with lock:
                out.write(json.dumps(line) + "\n")
            self.close_connection = not status
            if status:
                self.wfile.write(f"HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n".encode())

    class Server(ThreadingHTTPServer):
        request_queue_size = 64

        def handle_error(self, *_: object) -> None:
            """A gateway has been killed."""

    threading.Thread(target=Server(("127.0.0.1", PORT), Receiver).serve_forever, daemon=True).start()
    for g in c.gateways:
        c.must("webhook", "set", f"http://127.0.0.1:{PORT}/{g.name}", "--dir", g.folder, "--as", g.coop, "--batch", 1000)
