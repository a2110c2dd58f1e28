# Serving y-websocket clients that cannot be changed

## Slow downloads

y-websocket reconnects after 30 s without a complete message, so a sync step 2 that takes longer never arrives.

| Option | Result |
|---|---|
| Send the document as ascending updates | Not built. The editor would render each prefix, and y-prosemirror deletes nodes that a prefix leaves invalid. |
| Parts that Yjs keeps pending, of one size | Not built. Yjs encodes all pending structs again for each update, so the client's work is quadratic, on fast links too. |
| Pending parts, sized by the time to a pong | Chosen. Each client's pieces descend, and all first elements come in the last message, which applies everything in one transaction. |

A drained queue says nothing about the link, because the kernel and proxies buffer megabytes; a pong does. The price is that a
download pauses while the client's own large upload is ahead of its pong.

Method: y-websocket 3.1 in Node 20, documents of short paragraphs, a throttling proxy with back-pressure, and a machine with a load of about 40
on 32 cores. The slow rows are single runs, and the loopback rows five alternating ones.

| Case | One message | In parts |
|---|---|---|
| 5.2 MB down at 1 Mbit/s (41.6 s of transfer) | Not in 100 s, 4 connections | 43.8 s, 1 connection |
| 0.4 MB down at 64 kbit/s | Not in 100 s, 4 connections | 49.3 s, 1 connection |
| 5 MB up at 1 Mbit/s | Refused | 41.4 s, 1 connection |
| 0.3 MB on loopback | 47 to 242 ms, median 93 | 61 to 266 ms, median 77 |
| 5.2 MB on loopback | 594 to 980 ms, median 788 | 920 to 1,733 ms, median 1,027 |

At first each part was eight times the last, which left 4.5 of the 5.2 MB pending and took a median of 1,613 ms on loopback. A fast
link now gets a part just large enough that the next one is the last.

## Endless reconnects

Versions before 3.1 ignore close codes, and reset their backoff when a socket opens.

| Option | Result |
|---|---|
| Refuse the handshake | Their backoff ends at 2.5 s, and 3.1 would never stop or learn the reason. |
| Delay every refusal by 10 s | Version 3.1 would learn of an expired token 10 s late. |
| Delay a repeated refusal, by address | Users behind one proxy would delay each other. |
| Delay a repeated refusal, by the Yjs client ID of the first awareness message | Chosen. A page reload has a new ID, and gets its error at once. |

## Hidden tabs

A browser runs a hidden tab's timers once a minute, and peers remove a state after 30 s. Renewing the state in the node would
need a higher clock, which makes peers ignore the client's next real change. A client that receives its own removal increments its
clock from the message handler, which is not throttled. So the node sends that after 20 s, and a client that does not answer has vanished.
