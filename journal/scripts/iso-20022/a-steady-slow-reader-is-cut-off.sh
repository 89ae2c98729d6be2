#!/usr/bin/env bash
# A reader that takes 8 KiB of a long answer each second loses its connection. CONTROL=1 reads at once.
cd "$(dirname "$0")" && PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$PWD:$PWD/..:$PYTHONPATH exec python3 - <<'PY'
from iso import *
import http.client
def main():
    network("--accounts-per-cooperative", "100000", shards=1); g = Gateway(1)
    def read(rate):
        c = http.client.HTTPConnection("127.0.0.1", g.port); c.request("GET", setting("ROUTE", "/v1/accounts"), headers=g.auth)
        answer, got = c.getresponse(), 0
        answer.status == 200 or cannot(str(answer.read()))
        try:
            for _ in range(0 if CONTROL else 125):
                got += len(answer.read(rate << 10)); time.sleep(1)
            got += len(answer.read())
        except (http.client.IncompleteRead, OSError) as error:
            print(f"{rate} KiB/s: cut off, {error!r}"); return False
        print(f"{rate} KiB/s: all {got} bytes"); return True
    right("every reader got all") if all(list(ThreadPoolExecutor().map(read, [4, 8, 32]))) else wrong("a steady reader was cut off")
run(main)
PY
