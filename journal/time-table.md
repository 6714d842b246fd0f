# Where the time goes at full size

## The questions

1. With 400,000 sites on three nodes of 4 cores, the blend arrives 19.5 s after the close (p99), and the target is 10 s.
   That run was not profiled. Do the nodes compute, send, use the disk or wait? It needs an idle machine of 32 cores.
2. The driver saturated its 20 cores during a restart of that fleet. How fast do the nodes themselves recover? It needs more cores
   for the driver than one machine has.
3. A million sites do not fit one machine. On six nodes of 8 cores, is the p99 within 20 s while one is paused, and does every site hold its blend
   within 60 s of a restart after a power loss?
