#!/usr/bin/env bash
# Asks for statements and runs payrolls of every age, before and after a prune. Each answer must be the same or a refusal, and nothing may pay again.
# CONTROL=1 prunes nothing. Exits 1 if the fault shows, 0 if the product is right, and 2 if it could not try. See ../lib/dev.py and aging.py.
here=$(cd "$(dirname "$0")" && pwd)
PYTHONPATH=$here:$here/..${PYTHONPATH:+:$PYTHONPATH} exec python3 -B - <<'PY'
from aging import *
import aging

def main():
    young_network(40)
    payrolls, dates = [], []
    now = lambda: int((time.time() + aging.offset_s) * 1000)
    for day in range(20):  # Cooperative 3 pays on the first days only, 2 on the last too, and 1 on all.
        dates.append(now() - 1000)
        for coop in [1] + [2] * (day < 2 or day > 17) + [3] * (day < 2):
            Path(name := f"{day}-{coop}.csv").write_text(f"from,to,amount\n{coop}:{day % 3},0:50,100\n{coop}:7,{coop}:8,10\n")
            payrolls.append((name, subprocess.check_output([T, "key"], text=True).strip()))
            code, said = cli("transfer", "--csv", name, "--key", payrolls[-1][1], "--line-by-line", "--as", coop)
            code == 0 or cannot(said)
        move_on(8 * 3600)
    for _ in range(110):
        move_on(8 * 3600)
    dates += [now() - 86400_000]
    paths = [f"/v1/{whose}{file}?from_ms={date}{more}" for date in dates for whose in ("", "accounts/C:1/", "accounts/C:8/", "accounts/C:99/")
             for file in ("statement", "statement.csv") for more in ("", f"&before_ms={date + 40_000_000}&balances=true")
             if more or file == "statement"]
    paths += [f"/v1/{it}?from_ms={date}&before_ms={date + 40_000_000}" for date in dates for it in ["positions"]]
    def ask():
        def of(gateway):
            got = {}
            for path in paths:
                answer = gateway.get(path := path.replace("C:", f"{gateway.coop}:"))
                got[gateway.coop, path] = answer.status_code, re.sub(r'"(height|time_ms)":\d+', "", answer.text)
            end(gateway.process)
            return got
        return of(Gateway(1)) | of(Gateway(2)) | of(Gateway(3))
    before = ask()
    aging.retention_days = 0
    age(prune=not CONTROL) or cannot("nothing is old enough")
    after = ask()
    print(collections.Counter((it[0], before[it][0], after[it][0]) for it in before))
    changed = [it for it in before if after[it][0] not in (410, 503) and after[it] != before[it]]
    for it in changed[:5]:
        print(it, before[it], after[it], sep="\n")
    balances = lambda: [json.loads(cli("balance", f"{coop}:7", "--json")[1])["balance"] for coop in (1, 2, 3)]
    old = balances()
    shutil.rmtree("net/client/payrolls")
    print({name: cli("transfer", "--csv", name, "--key", key, "--line-by-line", "--as", name[-5])[0] for name, key in payrolls})
    (wrong if changed or balances() != old else right)(f"{len(changed)} of {len(before)} answers changed. Balances went from {old} to {balances()}")

run(main)
PY
