# Shortens a trace for the script beside it.
import sys,re
ev=sorted((float(l.split()[0]),l.split()[1],l.split()[2:]) for l in open(sys.argv[1]))
for t0,_,f in [e for e in ev if e[2][0]=='FAULT']:
    seen={}; calls=[]
    for t,who,w in ev:
        if not -20<=t-t0<1000 or w[0]=='FAULT': continue
        if w[0]=='CALL': calls.append((int(w[1]),round(t-t0),' '.join(w[2:])))
        else: seen.setdefault(w[0],[]).append((round(t-t0),w[1:]))
    print('L'+f[3][-3:],'V'+f[1][-3:],*['%s:%s'%(k,'%d'%v[0][0] if len(v)==1 else '%d-%d/%d'%(v[0][0],v[-1][0],len(v)))+(','+v[0][1][0] if v[0][1] else '') for k,v in seen.items()])
    for c in sorted(calls)[::-1][:int(sys.argv[2])*3:3]: print('  %dms@%d %s'%(c[0],c[1],c[2][:170]))
