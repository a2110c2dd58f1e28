# Provisioning, and resuming a backup

**Problem.** Deploying took five commands and an edited file for each node, and so did each renewal. A wrong `failure_domain` cannot be corrected once a site has joined.

## The inventory

| option | verdict |
|---|---|
| TOML with a table for each node | One file, but lists of thousands of machines are kept in spreadsheets and asset databases |
| A template with placeholders | A second language, whose errors appear only at the node |
| **CSV whose further columns are configuration keys, and a TOML file of shared keys** | Chosen. It needs no new names, and each row is validated by the node's own code |

The reader is the one for sites files. Of 66 variants of the example as spreadsheets and editors save it, none was misread. Those that differ only in encoding, separators, title rows or spacing give the same files.
Integers with thousands separators are refused, because `1.000` is ambiguous, and `2048.0` is accepted. An unknown column is refused although inventories often have one for remarks: ignoring it would also ignore `failure_domian`.

The output directory is the only state. It shows whether a node has changed its site, and whether this is the first run, which alone may create keys. Otherwise a run in the wrong directory would
silently give every node a new authority.

In a test with 30 processes under load, on a busy machine, the longest ack was 10 ms during the renewal of all certificates, and 59 ms during the revocation of a node that owned documents.

A model that later followed the pages alone renewed 30 nodes and revoked two under load: 29,462 acks, none lost, and the slowest took 170 ms. 103 variants of the inventory, the settings and `node.toml` gave no misreading.
`--check` had accepted two listeners on one port, and a label's archive that was the common one.

## The image

The Containerfile has not been built, because its base image was not available. Buildah 1.28 parses it, and its context has every package of the binary.

## An interrupted backup

An expired token or a restart of the node discarded everything that a backup had copied. The command now waits for a restart, but cannot get a new token.

| option | verdict |
|---|---|
| Read the token from a file again | Helps only if something rewrites that file, and not after an interrupt |
| Continue any partial file of the same name | Last week's file would silently become part of today's backup |
| **End the file with a summary that reports the interruption, and continue it with `--resume`** | Chosen. It needs no second format, and also completes a backup in which some documents were unavailable |
