# `BIVANE_CA_FILE` replaced the peer authority

Found by a model acting as an independent tester.

The variable had two documented meanings: the commands' authority for HTTPS, and the override of the node's `ca_file`. The monitoring page
says to set it on a node's machine. A node that inherited it exited, or would have admitted peers of that authority if the file held both.

| option | result |
|---|---|
| A new name for the commands' variable | Whoever follows the released docs still breaks the node. |
| The node ignores the variable | Breaks nodes that are configured by variables. |
| The file's `ca_file` wins if it verifies the node's certificate, and otherwise the variable applies | Chosen. Both documented uses keep working. |

The cost is that one case changes: a node whose file and variable name different files that both verify its certificate now uses the file's. `--ca-file` overrides it.

`TestCAFileVariableReplacesOnlyAnUnusablePeerAuthority` in `test/cluster` shows both uses.
