"""Chromium uses a console over HTTPS while that is killed, paused and given a new certificate. It needs playwright. See ../lib/dev.py."""

import random
from playwright.sync_api import sync_playwright
from several import *


def main():
    network()
    certify()
    start = lambda: serve("console", "--listen", f"127.0.0.1:{PORT + 62}", "--host", "console.test", log="console.log")
    console, faults, seen = start(), [], collections.Counter()
    spend = open("net/console/spend.token").read().strip()
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--host-resolver-rules=MAP *.test 127.0.0.1", "--no-proxy-server"])
        page = browser.new_context(ignore_https_errors=True).new_page()
        page.set_default_timeout(40_000)
        page.on("pageerror", lambda error: faults.append(error.message))
        if page.goto(f"https://other.test:{PORT + 62}/").status != 421:
            faults.append("it answered to another name")
        page.goto(f"https://console.test:{PORT + 62}/#token={spend}")
        paid = 0
        for n in range(setting("ROUNDS", 30)):
            for side, account in (("From", "1:7"), ("To", "2:7")):
                page.get_by_label(f"{side} account").fill(account)
                page.get_by_label(f"{side} amount").fill("1.00")
            page.get_by_role("button", name="Send", exact=True).dblclick()
            time.sleep(random.random() * 0.05)
            if n % 5 in (1, 2):
                console.kill(), console.wait()
                console = start()
            elif n % 5 == 3:
                console.send_signal(signal.SIGSTOP), certify(), time.sleep(2), console.send_signal(signal.SIGCONT)
            if n % 5 == 2 and "Outcome unknown" in page.inner_text("#unsettled"):
                page.reload()
            for _ in range(400):
                if ending := re.search("Committed|Aborted|Nothing was sent|Too late", page.inner_text("#outcome")):
                    break
                if (again := page.get_by_role("button", name="Send it again")).count():
                    seen["again"] += 1
                    again.click()
                time.sleep(0.1)
            ending or wrong("no outcome: " + page.inner_text("#sent"))
            seen[ending[0]] += 1
            paid += 100 * (ending[0] == "Committed")
            balance = int(json.loads(cli("balance", "2:7", "--json")[1])["balance"])
            if balance != 1_000_000 + paid:
                wrong(f"round {n}: the page has shown {paid} as paid, and the balance is {balance}")
        for _ in range(20):
            page.reload()
            page.get_by_label("From account").wait_for()
    wrong(str(faults)) if faults else right(str(seen))


run(main)
