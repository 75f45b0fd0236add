import collections, glob, os, re, subprocess, sys, time
pids = sys.argv[1:]
def read(p):
    tasks = [open(f).read().split() for f in glob.glob(f'/proc/{p}/task/*/schedstat')]
    return [sum(int(t[0]) for t in tasks) / 1e6, sum(int(t[2]) for t in tasks), int(re.search(r'syscw: (\d+)', open(f'/proc/{p}/io').read())[1]), int(open(f'/proc/{p}/stat').read().split()[9])]
before = [read(p) for p in pids]; time.sleep(12)
for p, b in zip(pids, before):
    name = re.search(r'TRIAL=(\w+)|$', open(f'/proc/{p}/environ').read())[1]
    huge = re.search(r'AnonHugePages: +(\d+)', open(f'/proc/{p}/smaps_rollup').read())[1]
    print(name, 'ms %d switches %d writes %d faults %d' % tuple((y - x) / 12 for x, y in zip(b, read(p))), 'huge', int(huge) >> 10, open(os.environ.get('TMPDIR', '/tmp') + '/waits.' + p).read())
for f in glob.glob(os.environ.get('TMPDIR', '/tmp') + '/collapses.*'):
    rows = [l.split() for l in open(f)]; us = sorted(int(r[0]) for r in rows); os.remove(f)
    print('collapses', len(us), 'failed', sum(r[1] != '0' for r in rows), 'us', [us[len(us) * k // 100] for k in (10, 50, 90, 99)], us[-1])
parts = [('x25519', 'crypto/ecdh'), ('mlkem', 'mlkem|keccak'), ('ecdsa', 'ecdsa|p256'), ('sigs', 'curve25519-voi'), ('apply', r'Runner\)\.apply'), ('log', r'Runner\)\.write'),
    ('peers', r'internal/consensus|node\.\(\*Node\)\.(swap|seek)|canvass'), ('beats', 'heartbeats'), ('tills', 'feeder'), ('home', 'viewAccount|beginStream'), ('send', '__sys_sendto'), ('tls', 'corostart'),
    ('close', 'sys_close'), ('loopk', 'accept4|recvfrom|epoll_ctl|getsockopt|poller...kernel..Poll'), ('httpd', r'loop\)\.beat|greetAll|sweep-fm'), ('api', 'internal/api|ingress'),
    ('sysmon', 'sysmon'), ('sched', 'runtime.mcall'), ('gc', 'gcBgMark|bgsweep|morestack'), ('other', '')]
try:
    subprocess.run(f'perf record -q -e cpu-clock -F 2000 -g -p {",".join(pids)} -o /tmp/variants.perf -- sleep 2', shell=True, check=True, stderr=subprocess.DEVNULL)
    calls = 'futex nanosleep epoll_pwait sendto recvfrom write read accept4 fdatasync'.split()
    counts = subprocess.run(f'perf stat -x, -p {",".join(pids)} -e cs,raw_syscalls:sys_enter,' + ','.join('syscalls:sys_enter_' + c for c in calls) + ' -- sleep 1', shell=True, capture_output=True, text=True).stderr
    print(*[f'{n.split("enter_")[-1]} {c}' for c, n in re.findall(r'^(\d+),,([\w:]+)', counts, re.M)])
    stacks = subprocess.run('perf script -i /tmp/variants.perf -F ip,sym', shell=True, capture_output=True, text=True).stdout.strip().split('\n\n')
    share = collections.Counter(next(n for n, r in parts if re.search(r, s)) for s in stacks)
    print(*[f'{n} {100 * share[n] / len(stacks):.1f}' for n, _ in parts], 'malloc %.1f' % (100 * sum('mallocgc' in s for s in stacks) / len(stacks)))
except Exception as e:
    print(e)
