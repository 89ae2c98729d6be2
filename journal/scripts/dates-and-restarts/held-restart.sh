#!/usr/bin/env bash
# Probe: deploy restart beside six replicas of 0.2.0, of a benched replica, and of one that is cut off or cannot start.
. "$(dirname "$0")/../lib/scene.sh"
scene <<'PY'
use(OLD); deploy(1); m = machine("0-3"); start(*[it for it in ADDRESS if it != "0-3"]); use(NEW)
spawn("sup", f"supervise --dir {m}"); all_vote(); pay()
def restart(what, flags=""):
    it = run(f"deploy restart --dir {m} {flags}", 270); print(what, it.returncode, round(it.took, 1), it.text[:200]); return it.returncode
def pid(): return int("".join(open(f).read() for f in glob.glob(f"/proc/{PROCESSES['sup'].pid}/task/*/children")))
codes = [restart("plain")]
for _ in range(8): os.kill(pid(), signal.SIGSTOP); sleep(1.5); os.kill(pid(), signal.SIGCONT); sleep(.5)
codes.append(restart("benched"))
pause("0-0"); codes.append(restart("one paused", "--timeout 8")); resume("0-0"); all_vote()
open(folder("0-3") + "/replica.toml", "a").write("junk"); codes.append(restart("cannot start"))
(right if codes == [0, 0, 1, 1] else wrong)(str(codes))
PY
