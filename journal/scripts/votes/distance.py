"""distance.py ROUND_TRIP_MS: in this network namespace, delays every packet to or from 127.0.2.0/24 by half of that, through a TUN device."""

import collections, fcntl, os, select, struct, subprocess, sys, time

assert {l.split(":")[0].strip() for l in open("/proc/net/dev") if ":" in l} <= {"lo", "sit0", "tunl0", "ip6tnl0"}, "run it under `alone`"
half, fd = float(sys.argv[1]) / 2000, os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
for k, v in {"conf/all/rp_filter": 0, "conf/far/rp_filter": 0, "conf/all/route_localnet": 1, "conf/all/accept_local": 1}.items():
    open("/proc/sys/net/ipv4/" + k, "w").write(str(v))
subprocess.run(
    """ip link set far mtu 60000 txqueuelen 20000 up && ip rule add pref 100 lookup local && ip rule del pref 0 &&
 ip route add default dev far src 127.0.0.1 table 7 && ip rule add pref 10 iif lo to 127.0.2.0/24 lookup 7 && ip rule add pref 11 iif lo from 127.0.2.0/24 lookup 7""",
    shell=True,
    check=True,
)
print("ready", flush=True)
queue, now = collections.deque(), time.monotonic
while True:
    try:
        due = now() + half
        for _ in range(200):
            queue.append((due, os.read(fd, 65536)))
    except BlockingIOError:
        time.sleep(0.0005)
    t = now()
    while queue and queue[0][0] <= t:
        os.write(fd, queue.popleft()[1])
