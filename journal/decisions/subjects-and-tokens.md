# What a token's subject owns, and whose clock checks it

## Client IDs

Any writer could append with another's `client_id`. The edit was attributed to the victim, whose next edit then got
`client_seq_reused` and ended its session.

| option | why not |
|---|---|
| Refuse every subject but the first | Presence shows a session's ID before its first edit. An impostor who appends first then ends the victim's session |
| Claim the ID when an editor opens | A replicated write for each open, and a stored window for each editor that never types |
| Key windows by subject and ID | Pages would hold two edits with one `(client_id, client_seq)`, and editors that recognize their own edits by ID would skip the impostor's |
| Let the library draw a new ID after a refusal | It does not help released libraries, and a restart under the old ID would apply edits twice |

The chosen design refuses HTTP requests, and gives a session a deterministic alias that only its subject can use. Its first
version had a fault: `@codemirror/collab` would have taken its own edits, under the alias, for another's and applied them
again. So a session sees its own edits under its own ID, and the other subject's under an alias.

Presence has no log to order claims. Each feed keeps the subject that it has seen longest, and yields to the feed above, so the
owner's feed decides.

## Prefixes

Requiring a prefix to end in `/` would refuse working tokens such as `user:7:`. Accepting any punctuation after the prefix would
let `team-7` cover `team-7-old/x`. So a prefix that ends in punctuation is taken literally, and any other ends at a slash.

## A wrong clock

A node that was 40 minutes ahead refused every 15-minute token, and was ready. A node that is behind accepts expired tokens,
which no client can notice. Sending clients away would fix only sessions, and only after a delay, so the node checks tokens by
the time that a majority of up to five sites agrees on. It advances that time with its monotonic clock, so a step of its own clock has
no effect between two comparisons. Nodes without token keys compare nothing, which keeps their idle cost unchanged.

Until its first comparison, about 5 s after its start, a node has only its own clock. For that time the libraries leave a node
that calls a token expired when their own clock disagrees.
