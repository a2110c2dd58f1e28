# The documented renewal of a certificate broke HTTPS

Found by a model acting as an independent tester.

The example configuration serves HTTPS with the node certificate. The renewal command in the docs had no `--host`, so the new certificate named
no host. The node loaded it and stayed ready, and every HTTPS client refused it.

`bivane cert node` now takes the hosts from the node's certificate in `--dir` unless `--host` is given, and prints them. That file can be absent,
for example under a new authority, so a running node also refuses to replace an HTTPS certificate that has hosts with one that has none.
A start still accepts such a certificate, because a proxy that does not verify its backends works with it.

`TestRenewalKeepsHTTPSWorking` in `test/cluster` shows both parts.

The cost: replacing an HTTPS certificate with one that has no host needs a restart.
