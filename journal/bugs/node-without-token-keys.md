# One node without token keys turned authorization off

## Who found it

A model acting as an independent tester.

## How it showed

In a cluster that requires tokens, one node restarted without `token_key_files`. Any local caller could back up or delete every
document through it.

## Cause

Each node checked tokens by its own configuration, and nodes did not compare that setting.

## Fix

Each node with keys publishes an entry in the cluster state. A node without keys refuses both HTTP ports, except the health
checks, while it knows such an entry of another node that is not removed. It closes its WebSockets, and `/readyz` gives the
reason. Entries are stored and precede every message, so a restarted node refuses from its first request. A node with an empty
disk refuses until it has received the cluster state.

Refusing the link in the hello was rejected: turning tokens on or off by a rolling restart would split the cluster, and two nodes
without keys would still serve the documents of which they hold a majority. With entries, the node remains a replica.

The cost is one entry for each node. While tokens are being turned on or off, only the nodes with keys serve clients.

A second model tester found that a disk from before the tokens, or from before the upgrade, still admitted requests at its start, which then waited for the first
link. A node without keys now refuses clients until another site has answered it, and its admin port waits up to 3 s for that. A request that a cut-off node
has admitted before tokens were turned on may still run within its 5 s.

That tester also removed a node without a token, through an empty node that had not joined yet. Such a node now takes no command but `init`.

A third model tester did the same through a cut-off node whose disk predated the tokens. That node's configuration, disk and peers are those of the last survivor of a cluster
without tokens, which must be able to remove the others, so this stays. The tester also stopped a cluster without tokens by adding one node with a key. Letting the
others remove that node would let anybody turn tokens off, so the manual gives the way out.

## Test

`TestNodeWithoutTokenKeysServesNothingInAClusterWithTokens`, `TestNodeThatMissedTheStartOfTokensServesNothing` and `TestTokensAreOffOnceEveryNodeHasStartedWithoutKeys` in
`test/cluster`. `TestCutOffNodeThatMissedTheStartOfTokensTakesNoRemoval` is expected to fail.

## Outcome

A node without keys now requires a cookie from `data_dir` for commands that change state, so the last survivor's operator still has a way in and other local users have none. The refusal names the directory, and the
command reads the file by itself, which keeps `bivane dev` free of flags. It does so only for a server on loopback, and only if the file has the form of a cookie. The test now takes the file away from its caller, and passes.
