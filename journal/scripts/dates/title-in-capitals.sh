#!/usr/bin/env bash
# A network of euros is given payrolls in another currency. CONTROL=1: they are in euros.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
deploy(1, "--currency EUR"); start(*ADDRESS); all_vote(); code = "EUR" if CONTROL else "USD"
for i, (title, cells) in enumerate([(f"PAYROLL IN {code}", [""]), (f"CURRENCY: {code}", [""]), (f"Payroll [{code}]", [""]), ("Lohn", ["EUR", code, "" if CONTROL else "n/a"])]):
    open("f.csv", "w").write(f"{title},,,\nfrom,to,amount,Währung\n" + "".join(f"1:{i},2:{j},1.50,{it}\n" for j, it in enumerate(cells)))
    if (run(f"transfer --dir c1 --csv f.csv --units major --name n{i}").returncode == 0) != CONTROL: wrong(f"{title} {cells}")
right("only euros are paid")
PY
