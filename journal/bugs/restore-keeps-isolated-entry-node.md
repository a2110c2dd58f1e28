# A restore kept using a node that was isolated or paused

**Found by** an independent test.

**Symptom.** Each remaining document of a site that was cut off failed with `site_isolated`. A paused node stopped the whole restore for minutes.

**Cause.** The command gave up a direct node only after a transport error, whose timeout allows for the largest part.

**Fix.** It also does so after `site_isolated`, and after 10 s without an answer to a write of up to 256 KiB. The node at `--admin-url` then takes the step.

**Cost.** None while the nodes work. **Test.** `TestRestoreLeavesAnEntryNodeThatIsIsolatedOrPaused`.
