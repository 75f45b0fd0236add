#!/usr/bin/env python3
"""Sums up a trial by design: slots.py DIR"""
import sys,glob,random,collections
d=sys.argv[1]; SLOT=3*10**9
nodes=[{int(p[0]):(p[1],float(p[2]),int(p[3])) for p in map(str.split,open(f)) if len(p)==4} for f in glob.glob(d+'/node*')]
rate={n:nodes[0][n+1][2]-nodes[0][n][2] for n in nodes[0] if all(n in x and n+1 in x for x in nodes)}
busy=sorted(n for n in rate if rate[n]>0)[1:-1]
scan,tap=collections.defaultdict(list),collections.defaultdict(list)
for l in open(d+'/waits'):
    due,before,sent,after=map(int,l.split())
    if due%SLOT>SLOT//10: scan[due//SLOT].append(before/1e6)
    if sent%SLOT>SLOT//10: tap[sent//SLOT].append(after/1e6)
by=collections.defaultdict(list)
for n in busy: by[nodes[0][n][0]].append(n)
q=lambda v,p:sorted(v)[int(len(v)*p)] if v else 0
whole=lambda s,t:[x+random.choice(t) for x in s] if t else []
print('design slots k/s cores p50 p99 scan99 tap99 slot-p99s')
for name,ns in sorted(by.items()):
    s=[x for n in ns for x in scan[n]]; t=[x for n in ns for x in tap[n]]; w=whole(s,t)
    each=[q(whole(scan[n],tap[n]),.99) for n in ns]
    cpu=sum(x[n+1][1]-x[n][1] for x in nodes for n in ns)/len(nodes)/len(ns)/3
    print(name,len(ns),'%.0f %.2f %.0f %.0f %.0f %.0f %.0f/%.0f/%.0f'%(sum(rate[n] for n in ns)/len(ns)/3e3,cpu,q(w,.5),q(w,.99),q(s,.99),q(t,.99),min(each),q(each,.5),max(each)))
