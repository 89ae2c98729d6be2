#!/usr/bin/env bash
# The console's notice of an unsettled transfer. WAY=balance: it turns to Committed beside a certified balance that lacks it. WAY=late: it says for ever that the console does not answer. WAY=network: W46 for real.
# Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. CONTROL=1: the user clicks 'Send it again' instead of waiting.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B -u - <<'PY'
from mine import *
import re
from playwright.sync_api import sync_playwright
way = os.environ.get("WAY", "balance")
dev = network()
link = lambda: re.findall(r"http://\S+#token=\S+", Path("dev.log").read_text())[-1]
time.sleep(2)
with sync_playwright() as playwright:
    context = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--disable-quic"]).new_context()
    page = context.new_page()
    page.on("pageerror", lambda error: print("PAGE ERROR", error))
    page.goto(link())
    said = lambda id: page.locator("#" + id).inner_text()
    def wait(test, seconds):
        for _ in range(seconds * 2):
            page.wait_for_timeout(500)
            if test(): return True
    def send():
        for side, account in (("From", "1:7"), ("To", "3:9")):
            page.get_by_label(f"{side} account").fill(account), page.get_by_label(f"{side} amount").fill("100.00")
        page.get_by_role("button", name="Send", exact=True).click()
    page.locator("#read [name=account]").fill("3:9"), page.keyboard.press("Enter")
    wait(lambda: "10,000.00" in said("balance"), 20) or cannot("no balance")
    held = []
    page.route("**/api/send", lambda route: (held.append(route.request), route.abort()), times=1)  # The connection breaks.
    if way == "network":
        old = said("network")
        dev.terminate(), dev.wait(), shutil.rmtree(NET), network(), time.sleep(2)
        page.goto(link())
        wait(lambda: said("network") not in (old, ""), 20), page.wait_for_timeout(2000)
        said("balance") and wrong("the old balance is shown")
        send(), wait(lambda: said("unsettled"), 20)
        page.close()
        page = context.new_page()
        page.goto(link())
        (right if wait(lambda: "1:7" in said("unsettled"), 20) else wrong)("a new tab says: " + said("unsettled"))
    send()
    wait(lambda: said("unsettled"), 20) or cannot("no notice")
    page.wait_for_timeout(1000)
    if way == "balance":  # The call arrives after all, as through a slow proxy.
        with requests.Session() as http:
            http.trust_env = False
            http.post(held[0].url, data=held[0].post_data, headers={k: held[0].headers[k] for k in ("authorization", "content-type")}).raise_for_status()
    if CONTROL:
        page.get_by_role("button", name="Send it again").click()
    news = lambda: said("unsettled") + said("outcome")
    if way == "balance":
        wait(lambda: "Committed" in news(), 30) or cannot("no outcome")
        (right if wait(lambda: "10,100.00" in said("balance"), 8) else wrong)(f"{news()!r} beside {said('balance')!r}")
    (right if wait(lambda: "does not answer" not in news(), 45) else wrong)(f"while the console answers: {news()!r}")
PY
