# What the fixes of 0.4.1 cost the main job

`bivane-bench run scenarios/baseline.toml --disk emulated` ran on an idle machine with 32 AMD EPYC cores, alternately for both commits, after one warm-up each.
Every edit was acknowledged in every run, with no violation and no false failover.

| | 06756a73 (0.4.0) | 419e4c25 |
|---|---|---|
| Ack p99, ms | 155, 156, 156 | 156, 155.5, 156 |
| Ack p50, ms | 18.1, 18.4, 18.3 | 18.2, 18.2, 18.5 |
| Node CPU for each edit, µs | 1,305, 1,325, 1,352 | 1,323, 1,328, 1,356 |
| Mean peak RSS of a node, MB | 99.6, 99.7, 99.9 | 100.0, 100.0, 100.5 |

The medians of the CPU time differ by 0.3%, which is within the spread. 419e4c25 has the main fixes, but not the smaller ones that their reviews then caused.
The scenario has no archive, tokens, copies or HTTP writers. The files of those bugs have their own costs.
