# Late attempts of HTTP appends and of moves

## Problem

An HTTP client repeats an append at another node, and nothing marks the repetition. Its refusal raised no fence, so the first attempt could be applied later.
A move that succeeded at its first attempt raised none either, so a waiting attempt of an abandoned move undid it.

## Appends

| option | result |
|---|---|
| Every refusal raises the count of appends | Does not help: the first attempt's gateway still waits, and repeats it with the new count. One faulty client would also make every editor resend |
| That, and gateways answer `unavailable` instead of repeating | Every HTTP client of the document gets a 503 after each refusal of any other |
| Answer every such refusal as unknown | `client_seq_gap` and `document_too_large` are how a client learns what to do |
| Compare the age of the refusal with the age of the request | Needs no count, but makes safety depend on clocks |
| Log a hash of the refused `client_id` and `client_seq` (chosen) | Only that edit is affected. A new request for it at another gateway gets one 503, which brings the count |

The list has 64 entries, and an accepted edit removes its own. Beyond that, the evicted count applies to all HTTP appends with a `client_id`, at one 503 for each gateway.
The owner remembers the count that this 503 brought, or else [continuous refusals would starve other writers](../bugs/refusals-starve-http-writers.md).

A document that does not exist has no log, so its refusal still excludes nothing. A request that is delayed before it reaches any node cannot be told from a new one.

## Moves

An earlier attempt raised the shared count at the start of every move. 24 concurrent moves to one site then excluded each other for ever, and a refused move interrupted a slow snapshot.

Moves now have their own count, which rises only with an answer: before each success, and before the refusal of a repeated move. Each exclusion therefore follows the end of another
request, and concurrent moves cannot starve together. A move to the owner's own site changes nothing, so it succeeds with any count. In the simulator, 24 moves to one site all succeed at their first attempt.

A second number in the location would have left existing clients unprotected. Both counts are therefore drawn from one sequence, the location shows the higher, and an attempt is valid
if its count is not below that of its own kind.

A move without `fence_count` gets new counts from its gateway until it has an answer, so it can still follow a later move within its 5 s.
