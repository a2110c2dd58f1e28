# What the fixes since 6312968 cost on the edit path

The fixes added checks to every append: of its window, its author and its deadline. Each bug's file has its own costs. This one measures their sum.

`go -C tools/jetstream-bench run . --systems fabric --runs 1` saturates three nodes on one core each, with 1,000 documents. The builds ran alternately on an idle 32-core machine.

| build | edits/s | CPU time, µs per edit | ack p99, ms |
|---|---|---|---|
| 6312968 | 96,542; 140,628; 134,861; 124,489 | 27.4; 19.2; 20.2; 21.6 | 171; 78; 93; 126 |
| 01db66d4 | 139,361; 142,574; 143,063; 142,148 | 19.5; 19.3; 19.2; 19.3 | 43; 38; 34; 35 |
| 6312968, second comparison | 127,419; 147,794; 138,416; 101,766 | 21.4; 18.7; 19.8; 26.1 | 93; 35; 56; 164 |
| a00cd173 | 151,389; 151,044; 131,502; 110,108 | 18.1; 18.2; 20.9; 24.8 | 32; 34; 43; 53 |

No cost shows. The cause of the older build's wider spread was not examined. The load has few clients, so it does not show the cost of [keeping every client](../bugs/expired-client-applied-twice.md).
