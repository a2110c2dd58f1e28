# The audit sees answers just after 5 s (open)

A model acting as an independent tester ran six audits on four cores, with 1.18 million acks. Five had between one and four answers after 5.0 to 5.4 s, one of them at a load average of about 10 on 32 cores.
Four of the eight were moves of documents without editors. Audits of the upgrade from 0.3.0 had up to seven, and one snapshot took 5.8 s. No edit was lost.

The cause has not been found, and no deterministic test exists. The audits ran after a request's deadline was changed to start when it reaches the socket, and no control ran without that change.
